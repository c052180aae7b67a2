#!/usr/bin/env python3
"""Finds the highest rates of several workloads side by side, on machines whose speed drifts.

    benchmarks/ladder.py 600000 1.07 close=a/cluster.json flat=b/cluster.json

Each rate is offered to every workload in turn before the next is tried, so that a slow minute hits them all.
A workload stops after two failures running. Every trial is printed as a line of JSON.
"""

import itertools
import json
import os
import subprocess
import sys

PROGRAM = os.environ.get("KEELHAUL", "target/release/keelhaul")
LIMIT_MS = 200


def passes(workload, cluster, rate):
    flags = f"--workload {workload} --seed 71 --rate {rate} --seconds 6 --json".split()
    report = json.loads(subprocess.check_output([PROGRAM, "bench", "--cluster", cluster, *flags]))
    figures = {name: report[name] for name in ("offered_rate", "rate", "refused", "p50_ms", "p99_ms")}
    print(json.dumps({"workload": workload, "cluster": cluster, **figures}), flush=True)
    return report["p99_ms"] <= LIMIT_MS


def main(first_rate, step, *contestants):
    failures = dict.fromkeys(contestants, 0)
    for rung in itertools.count():
        running = [contestant for contestant in contestants if failures[contestant] < 2]
        if not running:
            return
        for contestant in running:
            has_passed = passes(*contestant.split("=", 1), int(int(first_rate) * float(step) ** rung))
            failures[contestant] = 0 if has_passed else failures[contestant] + 1


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 3 else sys.exit(__doc__)
