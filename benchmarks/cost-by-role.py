#!/usr/bin/env python3
"""Runs one benchmark, and reports the CPU time and the bytes that each role spent on a transaction.

    benchmarks/cost-by-role.py PROGRAM cluster.json --workload plain --rate 1000000 --seconds 10

The arguments after the first two go to `keelhaul bench`. The venue must be set up already, or its set-up is counted
too. It prints one line of JSON. For each role, `cpu_ns` and `sent_bytes` are for a transaction and add up all of the
role's nodes, and `loop_ns` is the time that the busiest node's own thread was busy. Bytes to clients are not counted.
It also understands the metrics of the first version, commit 84378d3.
"""

import json
import resource
import subprocess
import sys
import time

# Nodes report every half second, so after this long the gateway has heard of all that a run cost them.
SETTLE_SECONDS = 0.6
FIGURES = ("offered_rate", "rate", "within_200ms_rate", "refused", "unknown", "p50_ms", "p99_ms", "max_ms")


def usage(program, cluster):
    """How many transactions are executed, and each node's role, CPU seconds, busy seconds, bytes sent and memory."""
    time.sleep(SETTLE_SECONDS)
    command = [program, "status", "--cluster", cluster, "--json"]
    status = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)
    nodes = {}
    for node in status["nodes"]:
        metrics = node["metrics"]
        nodes[node["name"]] = (
            node["role"],
            metrics.get("cpu_seconds_total", metrics.get("cpu_us_total", 0) / 1e6),
            metrics.get("loop_busy_seconds_total", metrics.get("loop_busy_us_total", 0) / 1e6),
            metrics.get("sent_bytes_total", metrics.get("bytes_sent_total", 0)),
            metrics.get("memory_resident_bytes", 0),
        )
    return int(status["executed"]), nodes


def main(program, cluster, *flags):
    first, before = usage(program, cluster)
    report = json.loads(subprocess.check_output([program, "bench", "--cluster", cluster, "--json", *flags]))
    load = resource.getrusage(resource.RUSAGE_CHILDREN)
    last, after = usage(program, cluster)
    count = last - first
    roles = {"load": {"cpu_ns": (load.ru_utime + load.ru_stime) * 1e9 / count}}
    for name, (role, cpu, busy, sent, memory) in after.items():
        _, cpu_before, busy_before, sent_before, _ = before[name]
        costs = roles.setdefault(role, {"cpu_ns": 0, "loop_ns": 0, "sent_bytes": 0, "memory_mib": 0})
        costs["cpu_ns"] += (cpu - cpu_before) * 1e9 / count
        costs["loop_ns"] = max(costs["loop_ns"], (busy - busy_before) * 1e9 / count)
        costs["sent_bytes"] += (sent - sent_before) / count
        costs["memory_mib"] = max(costs["memory_mib"], memory / 2**20)
    rounded = {role: {name: round(value) for name, value in costs.items()} for role, costs in roles.items()}
    print(json.dumps({"flags": " ".join(flags), **{name: report[name] for name in FIGURES}, "roles": rounded}))


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 3 else sys.exit(__doc__)
