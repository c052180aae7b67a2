#!/usr/bin/env python3
"""Loads the national book into a new venue, and offers each rate with the back offices' reads and without any.

    benchmarks/national.py target/release/keelhaul --accounts 30000000 --rates 100000
    benchmarks/national.py 48b8ed49 --driver target/release/keelhaul

It prints a line of JSON for the loading, and one for each run.
"""

import argparse
import json
import time
import urllib.request
from pathlib import Path

from venue import Venue, build, wait_until

FIGURES = ("offered_rate", "within_200ms_rate", "refused", "unknown", "p50_ms", "p99_ms")
BESIDE = ("small_brokers", "reads", "statements", "asset_lists", "feed_pages")


def add_keys(venue: Venue, brokers: int) -> None:
    """Through the API, which every version has, so that all get their keys in the same way."""
    keys, url = venue.cluster["keys"], venue.cluster["gateways"][0] + "/v1/keys"
    headers = {"Authorization": f"Bearer {keys['0']}", "Content-Type": "application/json"}
    for broker in range(len(keys), brokers + 1):
        request = urllib.request.Request(url, json.dumps({"broker": broker}).encode(), headers)
        keys[str(broker)] = json.load(urllib.request.urlopen(request))["key"]
    Path(venue.manifest).write_text(json.dumps(venue.cluster))


def await_anchor(venue: Venue) -> None:
    executed = int(venue.status()["executed"])
    wait_until(lambda: int(venue.status().get("anchored") or 0) >= executed, 3600, 1)


def show(**figures: object) -> None:
    print(json.dumps(figures, separators=(",", ":")), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", help="a program or a commit")
    parser.add_argument("--driver", help="the program that makes the load, if another")
    parser.add_argument("--accounts", type=int, default=30_000_000)
    parser.add_argument("--brokers", type=int, default=3000)
    parser.add_argument("--rates", type=int, nargs="+", default=[100_000])
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    flags = parser.parse_args()
    workload = ["--workload", "national", "--accounts", flags.accounts, "--brokers", flags.brokers]
    program, driver = build(flags.program), build(flags.driver or flags.program)
    with Venue(program, driver, [], [*workload, "--seed", flags.seed]) as venue:
        add_keys(venue, flags.brokers)
        quiet = ["--reads", 0, "--statements", 0, "--feeds", 0, "--list-assets", "false"]
        began = time.monotonic()
        venue.bench("--rate", 1, "--seconds", 1, "--shared-connections", *quiet)
        loaded = time.monotonic()
        await_anchor(venue)
        memory = round(venue.peak_memory_mib("resolver"))
        show(loaded_s=round(loaded - began), anchored_s=round(time.monotonic() - began), resolver_mib=memory)
        for rate in flags.rates:
            for reads in quiet, []:
                report = venue.bench("--rate", rate, "--seconds", flags.seconds, *reads)
                beside = {name: [report[name]["p50_ms"], report[name]["p99_ms"]] for name in BESIDE if name in report}
                show(has_reads=not reads, **{name: report[name] for name in FIGURES}, **beside)


if __name__ == "__main__":
    main()
