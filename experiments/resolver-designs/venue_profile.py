#!/usr/bin/env python3
"""Profiles the resolver's own thread in a venue under `national`.

    PYTHONPATH=../../benchmarks ./venue_profile.py KEELHAUL FOLDER RATE[:quiet] ...
"""

import json
import re
import subprocess
import sys
import time
from pathlib import Path

from machines import PinnedVenue, divide_cores
from national import QUIET, add_keys, figures
from venue import metrics_page

SECONDS = 9
UP = "--resolvers 1 --archives 1 --referees 0 --executors 2 --posters 1 --ledgers 1 --clerks 0".split()
# Cheap rules cost the resolver as much as dear ones, and leave the cores to the other roles.
WORKLOAD = "--workload national --accounts 30000000 --brokers 3000 --instructions 20000".split()


def sample(node: dict) -> tuple[dict[str, int], dict[str, float]]:
    threads = {}
    for task in Path(f"/proc/{node['pid']}/task").iterdir():
        name = f"{(task / 'comm').read_text().strip()}/{task.name}"
        threads[name] = int((task / "schedstat").read_text().split()[0])
    counters = dict(re.findall(r"^keelhaul_(\w+_total|executed_seq)(?:\{.*\})? (\S+)", metrics_page(node), re.M))
    return threads, {name: float(value) for name, value in counters.items()}


def main() -> None:
    program, folder, *runs = sys.argv[1:]
    with PinnedVenue(divide_cores([(11, []), (5, ["resolver-0"])]), program, program, UP, WORKLOAD) as venue:
        add_keys(venue, 3000)
        venue.bench("--rate", 1, "--seconds", 1, "--shared-connections", *QUIET)
        time.sleep(10)
        [node] = venue.of("resolver")
        for run in runs:
            rate, _, quiet = run.partition(":")
            start_at = int(time.time()) + 7
            flags = ("--rate", rate, "--seconds", SECONDS, "--skip-setup", "--start-at", start_at)
            load = venue.start_bench(*flags, *(QUIET if quiet else ()))
            time.sleep(start_at + 1.5 - time.time())
            began, (threads, counters) = time.time(), sample(node)
            time.sleep(3)
            took, (later_threads, later) = time.time() - began, sample(node)
            count = later["transactions_total"] - counters["transactions_total"]
            spent = {name: round((ns - threads.get(name, 0)) / count) for name, ns in later_threads.items()}
            busiest = max(spent, key=spent.__getitem__).rpartition("/")[2]
            perf = f"perf record -q -e cpu-clock -F 1999 --call-graph dwarf,16384 -t {busiest} -o {folder}/{run}.data"
            subprocess.run([*perf.split(), "sleep", "3.5"], check=False)
            each = {name: round((value - counters[name]) / count, 4) for name, value in later.items()}
            print(run, f"executed={count / took:.0f}/s", {name: ns for name, ns in spent.items() if ns})
            print({name: value for name, value in each.items() if value})
            print(figures(json.loads(load.communicate()[0])), flush=True)


if __name__ == "__main__":
    main()
