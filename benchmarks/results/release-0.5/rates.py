#!/usr/bin/env python3
"""One version's turn on any other workload: the measurement of benchmarks/in-turn.py, with each rate after a rest.

PYTHONPATH=benchmarks benchmarks/results/release-0.5/rates.py 'PROGRAM FLAGS' DRIVER WORKLOAD ACCOUNTS SEED STEP...

A step is RATE:SECONDS, or a number of transactions to keep in flight for three seconds.
"""

import importlib
import shlex
import sys
import time

from turn import say, terse
from venue import Venue

in_turn = importlib.import_module("in-turn")
REST_SECONDS = 3


def main(variant: str, driver: str, name: str, accounts: str, seed: str, *steps: str) -> None:
    program, *up_flags = shlex.split(variant)
    workload = [name, "--accounts", accounts, "--seed", seed]
    with Venue(program, driver, up_flags, ["--workload", *workload]) as venue:
        venue.set_up(workload)
        for step in steps:
            if ":" in step:
                time.sleep(REST_SECONDS)
                seen = in_turn.measure(venue, *map(int, step.split(":")))
                nodes = round(sum(seen["cpu_us"].values()) - seen["cpu_us"]["load"], 1)
                costs = ["nodes", nodes, terse(seen["cpu_us"], 6)]
            else:
                seen, costs = venue.bench("--in-flight", step, "--seconds", 3, "--skip-setup"), []
            say(name, *up_flags[1:], step, [round(seen[figure], 1) for figure in in_turn.FIGURES], *costs)


if __name__ == "__main__":
    main(*sys.argv[1:])
