#!/usr/bin/env python3
"""Offers a steady load to a cluster on this machine, and prints where the waits went: on average, and in the slowest.

    benchmarks/trace-waits.py target/release/keelhaul --rate 80000 [--seconds 20]

docs/operators/latency.md says what each stage is.
"""

import argparse
import re
from collections import Counter

from venue import add_load_arguments, loaded_venue, metrics_page

STAGES = ["queue", "commit", "executors", "resolver", "delivery"]


def totals(venue):
    """The gateways' series, summed."""
    sums = Counter()
    for node in venue.of("gateway"):
        series = rf'^keelhaul_(\w+){{(.*node="{node["name"]}".*)}} (\S+)$'
        for name, labels, value in re.findall(series, metrics_page(node), re.M):
            stage = re.search(r'stage="(\w+)"', labels)
            sums[name, stage and stage[1]] += float(value)
    return sums


def print_stages(title, sums, series, count):
    means = [f"{stage} {sums[series, stage] / max(count, 1) * 1000:.2f}" for stage in STAGES]
    print(f"{title} ({count:.0f}), mean ms: {', '.join(means)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seconds", default="20")
    parser.add_argument("--tick-ms", default="1")
    parser.add_argument("--delay-ms", default="0", help="hold every message between nodes for this long")
    add_load_arguments(parser)
    flags = parser.parse_args()
    with loaded_venue(flags) as venue:
        for node in venue.nodes:
            venue.set_faults(node, f"[faults]\ndelay_ms = {flags.delay_ms}\n")
        before = totals(venue)
        report = venue.bench("--rate", flags.rate, "--seconds", flags.seconds, "--tick-ms", flags.tick_ms)
        sums = totals(venue) - before
        for line in (venue.dir / "logs/gateway-0.log").read_text().splitlines():
            if "slowest request" in line:
                print(line[line.index("total=") :])
    names = "rate", "p50_ms", "p99_ms", "max_ms", "worst_second_p99_ms", "refused", "executions_per_tx"
    print(*(f"{name}={round(report[name], 2)}" for name in names))
    print_stages("all", sums, "stage_seconds_sum", sums["stage_seconds_count", "queue"])
    print_stages("slow", sums, "slow_stage_seconds_total", sums["slow_transactions_total", None])


main()
