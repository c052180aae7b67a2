#!/usr/bin/env python3
"""Slows a node or cuts a link of a real cluster under load, one fault after another, and prints what the clients saw.

    benchmarks/faults.py target/release/keelhaul slow resolver delay:150 starve:20 pause
    benchmarks/faults.py target/release/keelhaul cuts [--part 1/4] [--only gateway]

The victim is its role's leader, or else the first. The exit status is 1 if any transaction was refused, or waited for
more than 200 ms. A node can be slowed in these ways:

    delay:MS    all that the node sends is held this long
    creep:MS    the same, but reached in steps of 30 ms, so that it is never silent for long
    starve:MS   it is stopped for nine tenths of every so many milliseconds
    pause       it is stopped
    hiccup:MS   it is stopped once, for this long
    none        nothing happens, which shows needless changes of leader

`cuts` takes every two roles, and cuts a node of the first from one node of the second, and from all of them: so that it
cannot send, cannot hear, and both. The whole matrix takes a quarter of an hour.
"""

import argparse
import itertools
import re
import sys
import time
from datetime import datetime
from functools import partial

from venue import add_load_arguments, health, is_healthy, loaded_venue, pause, report_of

ROLES = ["gateway", "sequencer", "resolver", "executor", "archive", "poster", "ledger", "referee"]
DIRECTIONS = ["cannot send to", "cannot hear", "is cut from"]
# A node looks at its configuration a little more often than this.
CONFIG_POLL_S = 0.25
FAULTS_PER_RUN = 20
WAIT_MAX_MS = 200


def leader(nodes):
    return max(nodes, key=lambda node: health(node)["leader"])


def slow(role, fault, venue, until):
    """Slows a node until a time. Returns that in words, and the nodes whose configuration it changed."""
    victim, (kind, _, milliseconds) = leader(venue.of(role)), fault.partition(":")
    if kind in ("delay", "creep"):
        for delay_ms in *(range(30, int(milliseconds), 30) if kind == "creep" else []), milliseconds:
            venue.set_faults(victim, f"[faults]\ndelay_ms = {delay_ms}\n")
            time.sleep(CONFIG_POLL_S)
    elif kind in ("pause", "hiccup"):
        pause(victim["pid"], int(milliseconds) / 1000 if milliseconds else until - time.time())
    while kind == "starve" and time.time() < until:
        pause(victim["pid"], 0.9 * int(milliseconds) / 1000)
        time.sleep(0.1 * int(milliseconds) / 1000)
    return f"{victim['name']} {fault}", [victim] if kind in ("delay", "creep") else []


def cut(role, direction, other, extent, venue, _until):
    """Begins a cut, and returns the same as `slow`."""
    victim = leader(venue.of(role))
    peers = [node for node in venue.of(other) if node is not victim]
    if extent == "one":
        peers = [leader(peers)]
    links = [(victim, peer) for peer in peers if direction != "cannot hear"]
    links += [(peer, victim) for peer in peers if direction != "cannot send to"]
    table = "".join(f'[[faults.cuts]]\nfrom = "{start["name"]}"\nto = "{end["name"]}"\n' for start, end in links)
    for node in victim, *peers:
        venue.set_faults(node, table)
    return f"{victim['name']} {direction} {peers[0]['name'] if extent == 'one' else 'any ' + other}", [victim, *peers]


def cuts(only):
    for (role, other), direction in itertools.product(itertools.product(ROLES, repeat=2), DIRECTIONS):
        if only in (None, role, other) and not role == other == "referee":
            yield partial(cut, role, direction, other, "any")
            # The link between two nodes is the same link from either end.
            if ROLES.index(role) <= ROLES.index(other):
                yield partial(cut, role, direction, other, "one")


def changes_of_leader(venue):
    for node in venue.nodes:
        for line in (venue.dir / f"logs/{node['name']}.log").read_text().splitlines():
            if found := re.search(r"taking over.*|resigning.*|elected leader", line):
                moment = datetime.fromisoformat(line.split()[0].replace("Z", "+00:00")).timestamp()
                yield moment, f"{node['name']}: {found[0]}"


def run(faults, venue, flags):
    """Yields for each fault whether the promise held. The second after a fault counts too."""
    # The first second lets the clients connect.
    start, slot_s, dealt = int(time.time()) + 3, flags.seconds + 1, []
    load = venue.start_bench("--rate", flags.rate, "--seconds", 1 + slot_s * len(faults), "--start-at", start)
    for slot, fault in enumerate(faults):
        # A transaction belongs to the second in which it was due, so the fault begins a little into its slot.
        begins = start + 1 + slot * slot_s + 0.1
        time.sleep(max(0, begins - time.time()))
        description, configured = fault(venue, begins + flags.seconds)
        time.sleep(max(0, begins + flags.seconds - time.time()))
        not_ready = [node["name"] for node in venue.nodes if not is_healthy(node)]
        for node in configured:
            venue.set_faults(node)
        dealt.append((begins, description + (f"; not ready: {', '.join(not_ready)}" if not_ready else "")))
    series, changes = report_of(load)["series"][1:], sorted(changes_of_leader(venue))
    for slot, (begins, description) in enumerate(dealt):
        seconds = series[slot * slot_s : (slot + 1) * slot_s]
        longest_ms = max(second["max_ms"] for second in seconds)
        missed = sum(second["refused"] + second["unknown"] for second in seconds)
        print(f"{longest_ms:5.0f} ms, {missed} refused or unknown: {description}", flush=True)
        if flags.kind == "slow":
            for name in "p50_ms", "p99_ms":
                print(f"    {name}", *(f"{second[name]:.0f}" for second in seconds))
            for moment, change in changes:
                if 0 <= moment - begins < slot_s:
                    print(f"    {moment - begins:.2f} s, {change}")
        yield longest_ms <= WAIT_MAX_MS and missed == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_load_arguments(parser)
    kinds = parser.add_subparsers(dest="kind", required=True)
    slowing, cutting = kinds.add_parser("slow"), kinds.add_parser("cuts")
    slowing.add_argument("role", choices=ROLES)
    slowing.add_argument("faults", nargs="+")
    slowing.add_argument("--seconds", type=int, default=5, help="how long each fault lasts")
    cutting.add_argument("--seconds", type=int, default=2, help="how long each cut lasts")
    cutting.add_argument("--part", default="1/1", help="only this share of the matrix, so that machines can divide it")
    cutting.add_argument("--only", choices=ROLES, help="only the cuts of this role")
    flags = parser.parse_args()
    if flags.kind == "slow":
        faults = [partial(slow, flags.role, fault) for fault in flags.faults]
    else:
        part, parts = map(int, flags.part.split("/"))
        faults = list(cuts(flags.only))[part - 1 :: parts]
    verdicts = []
    with loaded_venue(flags) as venue:
        for first in range(0, len(faults), FAULTS_PER_RUN):
            verdicts += run(faults[first : first + FAULTS_PER_RUN], venue, flags)
    print(f"{sum(verdicts)} of {len(verdicts)} faults kept the promise")
    sys.exit(0 if all(verdicts) else 1)


main()
