#!/usr/bin/env python3
"""Runs a venue with mirrors under load, kills the nodes of settlement in turn, and then audits it from a mirror.

    benchmarks/mirrors.py target/release/keelhaul --publish overflow --budget-mib 400 --seconds 600

It prints a line of JSON every few seconds, in which each stage is given in seconds of the load behind `executed`.
Halfway, one mirror loses its disk. That is the one that the audit reads.
"""

import argparse
import itertools
import json
import shlex
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from venue import Venue, build, is_healthy, summary, wait_until

STAGES = ("anchored", "certified", "final", "checked")
VICTIMS = ("poster-0", "mirror-1", "referee-0", "poster-1", "mirror-2")


def show(**figures: object) -> None:
    print(json.dumps(figures, separators=(",", ":")), flush=True)


def restart(venue: Venue, node: dict[str, Any]) -> None:
    node["pid"] = venue.spawn(*node["command"], stderr=subprocess.DEVNULL).pid


def watch(venue: Venue, flags: argparse.Namespace) -> None:
    """Each victim is down for one period, and then all are up for two."""
    nodes = {node["name"]: node for node in venue.nodes}
    victims, began, ticks = itertools.cycle(VICTIMS), time.monotonic(), flags.seconds // flags.period
    for tick in range(ticks):
        time.sleep(max(began + tick * flags.period - time.monotonic(), 0))
        if tick % 3 == 0:
            is_halfway = tick // 3 == ticks // 6
            victim = nodes["mirror-0" if is_halfway else next(victims)]
            venue.stop_node(victim)
            if is_halfway:
                shutil.rmtree(victim["data_dir"])
            show(killed=victim["name"], emptied=is_halfway)
        elif tick % 3 == 1:
            restart(venue, victim)
        status = venue.status()
        lags = {name: int(status["executed"]) - int(status[name]) for name in STAGES if status.get(name)}
        show(
            at_s=round(time.monotonic() - began),
            backlog_mib=int(status["backlog_bytes"]) >> 20,
            **{name: round(lag / flags.rate) for name, lag in lags.items()},
            not_ready=[node["name"] for node in status["nodes"] if not node["ready"]],
        )


def audit(venue: Venue, *flags: str) -> None:
    began = time.monotonic()
    done = subprocess.run(venue.command("audit", *flags), capture_output=True, text=True, check=False)
    said = json.loads(done.stdout) if done.returncode == 0 else done.stderr.strip()
    show(audit=flags[:2], exit_code=done.returncode, seconds=round(time.monotonic() - began), said=said)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", help="a program or a commit")
    parser.add_argument("--publish", default="overflow")
    parser.add_argument("--budget-mib", type=int, default=10 << 10)
    parser.add_argument("--accounts", type=int, default=3_000_000)
    parser.add_argument("--brokers", type=int, default=3000)
    parser.add_argument("--rate", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--period", type=int, default=6, help="seconds between two looks at the status")
    parser.add_argument("--up", default="", metavar="FLAGS", help="for `keelhaul up`")
    parser.add_argument("--bench", default="", metavar="FLAGS", help="for `keelhaul bench`")
    flags = parser.parse_args()
    up = ["--mirrors", 3, "--publish", flags.publish, "--brokers", flags.brokers, *shlex.split(flags.up)]
    up += ["--set", f"gateway.backlog_budget_bytes={flags.budget_mib << 20}"]
    workload = ["--workload", "national", "--accounts", flags.accounts, "--brokers", flags.brokers]
    program = build(flags.program)
    with Venue(program, program, up, workload + shlex.split(flags.bench)) as venue, ThreadPoolExecutor() as pool:
        venue.bench("--rate", 1, "--seconds", 1)
        load = pool.submit(venue.bench, "--rate", flags.rate, "--seconds", flags.seconds, "--skip-setup")
        watch(venue, flags)
        show(load=summary(load.result()))
        executed, mirror = int(venue.status()["executed"]), venue.of("mirror")[0]
        wait_until(lambda: int(venue.status()["anchored"]) >= executed and is_healthy(mirror), period=1)
        size = sum(file.stat().st_size for file in Path(mirror["data_dir"]).rglob("*"))
        show(executed=executed, mirror_bytes_per_transaction=round(size / executed, 1))
        key = subprocess.check_output([program, "keys", "add", "--auditor", "--cluster", venue.manifest], text=True)
        audit(venue, "--bodies", mirror["url"], "--key", key.split()[-1])
        audit(venue)


if __name__ == "__main__":
    main()
