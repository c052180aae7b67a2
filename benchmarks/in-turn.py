#!/usr/bin/env python3
"""Offers `market` to several programs or settings in turn, each on a new venue, and prints what each role spent.

    benchmarks/in-turn.py --driver target/release/keelhaul --seed 1 48b8ed49 target/release/keelhaul \\
        'target/release/keelhaul --set resolver.cross_check=false'

It prints a line of JSON for each. `cpu_us` is the processor time for a transaction, over all of a role's nodes.
"""

import argparse
import json
import shlex
import subprocess
import sys
from pathlib import Path

from national import show
from venue import REPOSITORY, Venue, build

FIGURES = ("rate", "refused", "unknown", "p50_ms", "p99_ms", "max_ms")


def measure(venue: Venue, rate: int, seconds: int) -> dict[str, object]:
    load = [*venue.bench_flags, "--rate", rate, "--seconds", seconds]
    command = [sys.executable, REPOSITORY / "benchmarks/cost-by-role.py", venue.driver, venue.manifest, *load]
    report = json.loads(subprocess.check_output(list(map(str, command))))
    costs = {role: round(spent["cpu_ns"] / 1000, 1) for role, spent in report["roles"].items()}
    return {**{name: report[name] for name in FIGURES}, "cpu_us": costs}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("variants", nargs="+", help="a program or a commit, and then any flags for `keelhaul up`")
    parser.add_argument("--driver", required=True, help="the program that makes the load")
    parser.add_argument("--accounts", type=int, default=3_000_000)
    parser.add_argument("--rate", type=int, default=80_000)
    parser.add_argument("--seconds", type=int, default=24)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--check-last", action="store_true", help="compare the last venue with serial execution")
    flags = parser.parse_args()
    workload = ["market", "--accounts", flags.accounts, "--seed", flags.seed]
    for variant in flags.variants:
        program, *up_flags = shlex.split(variant)
        with Venue(build(program), build(flags.driver), up_flags, ["--workload", *workload]) as venue:
            venue.set_up()
            name = " ".join([Path(program).name, *up_flags])
            show(variant=name, seed=flags.seed, **measure(venue, flags.rate, flags.seconds))
            if flags.check_last and variant == flags.variants[-1]:
                show(variant=name, check=venue.bench("--rate", 1, "--seconds", 1, "--reads", 0, "--check")["check"])


if __name__ == "__main__":
    main()
