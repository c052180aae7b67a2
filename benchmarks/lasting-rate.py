#!/usr/bin/env python3
"""Offers one rate for minutes, and reports how far the background work lags, the memory, and the time of a restart.

    benchmarks/lasting-rate.py PROGRAM --up='--executors 16' --workload market --rate 600000 --seconds 300

Other flags go to `keelhaul bench`. With `--pause-executors` the load gets no state root, which shows the brake.
The cluster runs on this machine, in a temporary folder that needs about 250 bytes for each transaction.
"""

import argparse
import json
import os
import shlex
import signal
import time

from venue import Venue, is_healthy, summary, wait_until

STAGES = ("anchored", "stored")


def longest_lags(venue, load):
    """For each stage, the longest that a transaction took to reach it while the load ran, or has taken so far."""
    samples, lags = [], dict.fromkeys(STAGES, 0.0)
    while load.poll() is None:
        now, status = time.monotonic(), venue.status()
        samples.append((now, int(status["executed"])))
        for stage in STAGES:
            waiting_since = next((at for at, executed in samples if executed > int(status[stage])), now)
            lags[stage] = max(lags[stage], now - waiting_since)
        time.sleep(0.5)
    return lags


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--workload", default="market")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--up", default="", metavar="FLAGS", help="for `keelhaul up`")
    parser.add_argument("--pause-executors", action="store_true")
    flags, bench_flags = parser.parse_known_args()
    workload = ["--workload", flags.workload, "--seed", flags.seed]
    with Venue(flags.program, flags.program, shlex.split(flags.up), workload) as venue:
        venue.set_up()
        wait_until(lambda: (status := venue.status())["anchored"] == status["executed"], period=0.5)
        paused = venue.pids("executor") if flags.pause_executors else []
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
        # The report is larger than a pipe holds, and is read only at the end.
        with open(venue.dir / "report.json", "w+") as file:
            load = venue.spawn(*venue.command("bench", *venue.bench_flags, *bench_flags), stdout=file)
            lags = longest_lags(venue, load)
            file.seek(0)
            report = json.load(file)
        print(summary(report))
        print("longest wait, in s: " + ", ".join(f"{stage} {lag:.1f}" for stage, lag in lags.items()))
        roles = dict.fromkeys(node["role"] for node in venue.nodes)
        print("peak MiB: " + ", ".join(f"{role} {venue.peak_memory_mib(role):.0f}" for role in roles))
        for pid in paused:
            os.kill(pid, signal.SIGKILL)
        venue.stop()
        began = time.monotonic()
        venue.start()
        serving = time.monotonic() - began
        wait_until(lambda: all(map(is_healthy, venue.nodes)))
        print(f"a restart of everything: serving after {serving:.1f} s, healthy after {time.monotonic() - began:.1f} s")


if __name__ == "__main__":
    main()
