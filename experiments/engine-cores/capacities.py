#!/usr/bin/env python3
"""The capacity of a cluster on this machine, for workloads that the resolver limits. It wants 32 quiet cores.

    experiments/engine-cores/capacities.py target/release/keelhaul

Run it from the root of a checkout. It prints thousands a second, and a resolver's processor time for a transaction.
"""

import sys
from pathlib import Path

sys.path.insert(0, "benchmarks")
from venue import Venue

# Each workload, with its executors and how many transactions are kept in flight.
TRIALS = [
    ("plain", 4, 200_000),
    ("market --instructions 10000", 12, 150_000),
    ("close --param 1", 10, 150_000),
    ("flat --param 1", 10, 150_000),
    ("chain", 4, 200_000),
    ("storm", 4, 1_000),
]


def seconds_used(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / 100


program = str(Path(sys.argv[1]).resolve())
for workload, executors, in_flight in TRIALS:
    up = ["--set=gateway.window_ms=3600000", "--resolvers=1", "--archives=1", f"--executors={executors}"]
    with Venue(program, program, up, ["--workload", *workload.split(), "--seed", 83]) as venue:
        venue.bench("--in-flight", in_flight, "--seconds", 2)
        resolver = venue.pids("resolver")[0]
        before = seconds_used(resolver)
        report = venue.bench("--in-flight", in_flight, "--seconds", 4)
        nanoseconds = (seconds_used(resolver) - before) * 1e9 / report["confirmed"]
        rate, executions = report["rate"] / 1000, report["executions_per_tx"]
        print(f"{workload}: {rate:.1f} thousand, {nanoseconds:.0f} ns, {executions:.3f} executions", flush=True)
