#!/usr/bin/env python3
"""Upgrades a cluster on this machine one node at a time, under load, and prints what the clients saw.

    benchmarks/rolling-upgrade.py OLD_PROGRAM NEW_PROGRAM [--activate LEVEL] [--rate 20000] [--seconds 40]

It fails unless every transaction was confirmed with the right result, and every node ends on the new program.
With --activate it also raises the feature level under that load. It then fails unless that was refused while one
node was still old, and unless afterwards the old program's nodes, audit and replay all stop and say why.
"""

import argparse
import filecmp
import json
import os
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request

from venue import Venue, report_of, summary, wait_until

TOO_OLD = "run a later release"


def run(*command):
    return subprocess.run([str(word) for word in command], capture_output=True, text=True)


def ask(venue, *command):
    """Runs a command of the new program, which must succeed."""
    result = run(args.new, *command, "--cluster", venue.manifest)
    if result.returncode:
        sys.exit(result.stderr)
    return result.stdout


def expect(what, holds, words):
    if not holds:
        sys.exit(f"it is not true that {what}: {words}")
    print(f"{what}: {words.strip().splitlines()[-1]}")


def check_refusal(venue):
    """This goes to the last gateway, which is new by now, and so must refuse for the sake of another node."""
    body = json.dumps({"txs": [{"op": "set_feature_level", "level": args.activate}]}).encode()
    headers = {"Authorization": f"Bearer {venue.cluster['keys']['0']}", "Content-Type": "application/json"}
    request = urllib.request.Request(venue.cluster["gateways"][-1] + "/v1/transactions", body, headers)
    try:
        answer = urllib.request.urlopen(request).read().decode()
    except urllib.error.HTTPError as refusal:
        answer = refusal.read().decode()
    expect("the level is refused while one node is old", "later release on gateway-0" in answer, answer)


def check_results(venue):
    log, answered, replayed = (venue.dir / name for name in ("log", "answered", "replayed"))
    ask(venue, "export", "log", log)
    ask(venue, "export", "results", answered)
    root = run(args.new, "replay", log, "--results", replayed).stdout
    expect("the results equal the new program's replay", filecmp.cmp(answered, replayed, shallow=False), root)


def check_that_the_old_program_stops(venue):
    old = args.old
    replay = run(old, "replay", venue.dir / "log")
    expect("the old replay stops", replay.returncode and TOO_OLD in replay.stderr, replay.stderr)
    for node in venue.nodes:
        if node["name"] in ("gateway-1", "resolver-0", "executor-0", "archive-0", "poster-0"):
            venue.stop_node(node, signal.SIGTERM)
            words = venue.spawn(old, *node["command"][1:], stderr=subprocess.PIPE).communicate(timeout=60)[1]
            expect(f"an old {node['role']} stops", TOO_OLD in words, words)
            venue.start_node(node, args.new)
    wait_until(lambda: (status := venue.status())["final"] == status["executed"])
    audit = run(old, "audit", "--cluster", venue.manifest)
    expect("the old audit cannot check", audit.returncode == 2 and TOO_OLD in audit.stderr, audit.stderr)
    print("the new audit passes: " + ask(venue, "audit").strip())


def upgrade(venue):
    bench = venue.start_bench("--rate", args.rate, "--seconds", args.seconds)
    wait_until(lambda: int(venue.status()["executed"]) > 3 * args.rate, venue.seconds_max)

    before = {node["version"] for node in venue.status()["nodes"]}
    # Gateways come first in the file. Going last, they are old for longest while hearing from every new node.
    for node in reversed(venue.nodes):
        if args.activate and node["name"] == "gateway-0":
            time.sleep(2)
            check_refusal(venue)
        venue.stop_node(node, signal.SIGTERM)
        venue.start_node(node, args.new)
        time.sleep(0.5)
    if args.activate:
        time.sleep(2)
        print(ask(venue, "activate", args.activate).strip())
    if bench.poll() is not None:
        sys.exit("the load ended before the upgrade did: give more --seconds")

    report = report_of(bench)
    after = {node["version"] for node in venue.status()["nodes"]}
    print(f"from {', '.join(before)} to {', '.join(after)}: {summary(report)}")
    check_results(venue)
    if args.activate:
        check_that_the_old_program_stops(venue)
    return bench.returncode or report["refused"] or report["unknown"] or len(after) != 1


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("old", type=os.path.abspath)
parser.add_argument("new", type=os.path.abspath)
parser.add_argument("--activate", type=int, metavar="LEVEL", help="a feature level that only the new one knows")
parser.add_argument("--rate", type=int, default=20_000)
parser.add_argument("--seconds", type=int, default=40)
args = parser.parse_args()
workload = ["--workload", "close", "--accounts", 100_000]
with Venue(args.old, args.old, ["--slot-ms", 1200], workload, seconds_max=60) as venue:
    sys.exit(bool(upgrade(venue)))
