#!/usr/bin/env python3
"""Loses each of three sites in turn, under load. Two are 2 ms apart, and the third is 30 ms from both.

    sudo benchmarks/sites.py target/release/keelhaul here --accounts 30000000 --rate 300000

The brokers are in a near site that stays. It prints a line for each run, whose figures include two seconds
before the loss. On real machines, run the same steps yourself, and cut a site off 5 s after `--start-at`:

    benchmarks/sites.py keelhaul machines EAST WEST FAR > machines.txt     # each a host, or a range such as east[1-9]
    keelhaul init machines.txt --dir DIR --brokers 3000 --store URL        # and copy DIR to each machine
    benchmarks/sites.py keelhaul nodes DIR HOST                            # on each machine
    benchmarks/sites.py keelhaul set-up DIR
    benchmarks/sites.py keelhaul load DIR --start-at UNIX_TIME
"""

import argparse
import contextlib
import itertools
import json
import shlex
import subprocess
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from figures import in_brief, say
from venue import build, parser_of, wait_for
from wide_area import Network, wide_area

SITES = ("east", "west", "far")
BROKERS = 3000
WARM_UP_SECONDS = 3


def machines(hosts: Sequence[str]) -> str:
    return "".join(f"{host} site={site} auto\n" for host, site in zip(hosts, SITES, strict=True))


class Steps:
    """What is done to a venue, from some place."""

    def __init__(self, flags: argparse.Namespace, prefix: Sequence[str] = ()) -> None:
        self.flags, self.prefix = flags, prefix
        self.manifest = Path(flags.dir, "cluster.json")

    def command(self, *words: object) -> list[str]:
        return [*self.prefix, self.flags.driver, *map(str, words)]

    def start_nodes(self, host: str) -> list[subprocess.Popen[bytes]]:
        def start(name: str) -> subprocess.Popen[bytes]:
            files = ["--config", f"{self.flags.dir}/config/{name}.toml", "--log-file", f"{self.flags.dir}/{name}.log"]
            return subprocess.Popen([*self.prefix, self.flags.program, "node", *files])

        nodes = json.loads(self.manifest.read_text())["nodes"]
        return [start(node["name"]) for node in nodes if node["address"].rpartition(":")[0] == host]

    def bench(self, *more: object) -> list[str]:
        book = ["--workload", "national", "--accounts", self.flags.accounts, "--brokers", BROKERS]
        book += ["--seed", self.flags.seed, *shlex.split(self.flags.bench)]
        return self.command("bench", "--cluster", self.manifest, "--json", *book, *more)

    def set_up(self) -> None:
        subprocess.run(self.command("bootstrap", "--dir", self.flags.dir), check=True, stdout=subprocess.DEVNULL)
        wait_for("all nodes", self.is_whole, 120, 0.5)
        subprocess.run(self.bench("--rate", 1, "--seconds", 1), check=True, stdout=subprocess.DEVNULL)

    def load(self, rate: int, start_at: int) -> list[str]:
        pace = ("--rate", rate, "--seconds", self.flags.seconds, "--warm-up", WARM_UP_SECONDS)
        return self.bench(*pace, "--skip-setup", "--start-at", start_at)

    def nodes(self) -> list[dict[str, Any]]:
        status = self.command("status", "--cluster", self.manifest, "--json")
        return json.loads(subprocess.run(status, capture_output=True, check=False).stdout or "{}").get("nodes", [])

    def is_whole(self) -> bool:
        nodes = self.nodes()
        return bool(nodes) and all(node.get("ready") for node in nodes)

    def leader(self) -> str | None:
        return next((it["name"] for it in self.nodes() if it["leader"] and it["name"].startswith("sequencer")), None)


def lose(flags: argparse.Namespace, network: Network, lost: str, rate: int) -> None:
    steps = Steps(flags, network.within(int(lost == "east")))
    wait_for("all nodes", lambda: steps.is_whole() and steps.leader() == "sequencer-0", 400, 0.5)
    start_at = int(time.time()) + 6
    with subprocess.Popen(steps.load(rate, start_at), stdout=subprocess.PIPE) as load:
        time.sleep(start_at + WARM_UP_SECONDS + 2 - time.time())
        network.is_cut[:] = [site == lost for site in SITES]
        report = json.loads(load.communicate()[0])
    say(f"{lost} lost at {rate}/s", {"leader": steps.leader()} | in_brief(report))
    network.is_cut[:] = [False] * len(SITES)


def here(flags: argparse.Namespace) -> None:
    near, far = flags.near_ms, flags.far_ms
    with contextlib.ExitStack() as stack:
        flags.dir = flags.dir or stack.enter_context(tempfile.TemporaryDirectory())
        network = stack.enter_context(wide_area([(0, near, far), (near, 0, far), (far, far, 0)]))
        listing, steps = Path(flags.dir, "machines.txt"), Steps(flags, network.within(0))
        listing.write_text(machines(network.hosts))
        init = ["init", listing, "--dir", flags.dir, "--brokers", BROKERS, "--store", f"file://{flags.dir}/store"]
        subprocess.run(steps.command(*init, *shlex.split(flags.init)), check=True, stdout=subprocess.DEVNULL)
        for site, host in enumerate(network.hosts):
            for node in Steps(flags, network.within(site)).start_nodes(host):
                stack.callback(node.wait)
                stack.callback(node.kill)
        steps.set_up()
        for rate, lost in itertools.product(flags.rates or [flags.rate], flags.lose):
            lose(flags, network, lost, rate)
        if flags.check:
            wait_for("all nodes", steps.is_whole, 400, 0.5)
            check = steps.bench("--rate", flags.rate, "--seconds", 1, "--skip-setup", "--check")
            say("check", json.loads(subprocess.check_output(check))["check"])


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("program", type=build, help="a program or a commit")
    parser.add_argument("--driver", type=build, help="the program that makes the plan and the load, if another")
    workload = argparse.ArgumentParser(add_help=False)
    for name, default in ("accounts", 30_000_000), ("rate", 300_000), ("seconds", 10), ("seed", 1):
        workload.add_argument(f"--{name}", type=int, default=default)
    workload.add_argument("--bench", default="", metavar="FLAGS", help="for `keelhaul bench`")
    steps = parser.add_subparsers(dest="step", required=True)
    local = steps.add_parser("here", parents=[workload])
    local.add_argument("--dir", help="an empty folder in which to keep the venue")
    local.add_argument("--rates", type=int, nargs="+", help="several, in the place of --rate")
    local.add_argument("--near-ms", type=float, default=2)
    local.add_argument("--far-ms", type=float, default=30)
    local.add_argument("--lose", nargs="+", choices=["none", *SITES], default=["none", "far", "west", "east"])
    local.add_argument("--init", default="", metavar="FLAGS", help="for `keelhaul init`")
    local.add_argument("--check", action="store_true", help="end by holding all that was done to serial execution")
    steps.add_parser("machines").add_argument("hosts", nargs=3)
    nodes, set_up = steps.add_parser("nodes"), steps.add_parser("set-up", parents=[workload])
    load = steps.add_parser("load", parents=[workload])
    for step in nodes, set_up, load:
        step.add_argument("dir")
    nodes.add_argument("host")
    load.add_argument("--start-at", type=int, required=True)
    flags = parser.parse_args()
    flags.driver = flags.driver or flags.program
    match flags.step:
        case "here":
            here(flags)
        case "machines":
            print(machines(flags.hosts), end="")
        case "nodes":
            for node in Steps(flags).start_nodes(flags.host):
                node.wait()
        case "set-up":
            Steps(flags).set_up()
        case "load":
            say("load", in_brief(json.loads(subprocess.check_output(Steps(flags).load(flags.rate, flags.start_at)))))


if __name__ == "__main__":
    main()
