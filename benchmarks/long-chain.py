#!/usr/bin/env python3
"""Grows a chain on one machine, and at each length times what should not depend on it.

    benchmarks/long-chain.py target/release/keelhaul FOLDER ACCOUNTS LENGTH...

It times the audit of single batches from a snapshot, a verdict, and the restart of a replica of the ledger. For
comparison it times the audit of the whole chain, in ranges and from the start, and a restart with no checkpoint.
Each audit is given in seconds on the clock and of CPU time, as the latter suffers less from a busy machine.
"""

import json
import os
import resource
import subprocess
import sys
import time
from pathlib import Path

from venue import Venue, wait_until

RATE = 60_000
# A short chain is grown slowly, so that it has some snapshots too.
SECONDS_MIN = 25
SAMPLES = int(os.environ.get("SAMPLES", 16))

program, folder, accounts = sys.argv[1], Path(sys.argv[2]).resolve(), sys.argv[3]
store = f"file://{folder}/store"
# The archives keep little history, so that a long chain fits in a small folder.
settings = ["--set", "archive.history_bytes=0", "--set", "archive.history_ms=0"]
venue = Venue(program, program, ["--slot-ms", 200, "--executors", 2, *settings], [], folder)


def run(*arguments):
    """Runs a command, and gives its JSON and what it took."""
    began, before = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
    output = subprocess.run(venue.command(*arguments), check=True, capture_output=True).stdout
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    return json.loads(output), f"{time.monotonic() - began:.2f} s, {cpu:.2f} s of CPU"


def grow_to(length):
    while (missing := length - int(venue.status()["executed"])) > length // 100:
        seconds = max(missing // RATE, SECONDS_MIN)
        load = ["--rate", missing // seconds, "--seconds", seconds, "--reads", 0]
        run("bench", "--workload", "plain", "--accounts", accounts, *load)
    end = venue.status()["executed"]
    wait_until(lambda: venue.status()["final"] == end, seconds_max=86_400, period=1)


def restart(node, keep_checkpoint):
    """Kills a replica and starts it again. Says what it took until it was healthy."""
    venue.stop_node(node)
    time.sleep(1)
    if not keep_checkpoint:
        next(Path(node["data_dir"]).rglob("checkpoint")).unlink()
    seconds = venue.start_node(node)
    read_bytes = int(Path(f"/proc/{node['pid']}/io").read_text().split()[1])
    return f"{seconds:.2f} s, {read_bytes / 1e6:.0f} MB read"


def measure():
    whole, took = run("audit", "--snapshot", store)
    print(f"\n{whole['transactions']:,} transactions, {whole['batches']:,} batches, {whole['bytes']:,} ledger bytes")
    manifests = sorted(folder.glob("store/snapshots/manifests/*/*.json"))
    size = sum(part["bytes"] for part in json.loads(manifests[-1].read_text())["state"])
    print(f"{len(manifests)} snapshots, the last of {size:,} bytes")
    print(f"the whole chain, in ranges: {took}")
    first, last = int(manifests[0].stem) + 1, whole["batches"]
    for sample in range(1, SAMPLES + 1):
        batch = first + (last - first) * sample // SAMPLES
        found, took = run("audit", "--batch", batch, "--snapshot", store)
        print(f"batch {batch} (transaction {found['transactions']:,}), from batch {found['first_batch']}: {took}")
    gateway = venue.cluster["gateways"][0]
    print(f"batch {last}, with a gateway's snapshot: {run('audit', '--batch', last, '--snapshot', gateway)[1]}")
    print(f"the verdict on batch {last}: {run('challenge', '--batch', last)[1].split(',')[0]}")
    for keep_checkpoint in (True, False):
        took = restart(venue.of("ledger")[0], keep_checkpoint)
        print(f"a replica's restart, {'with' if keep_checkpoint else 'without'} its checkpoint: {took}")
    afresh, took = run("audit")
    assert afresh["root"] == whole["root"] and afresh["bytes"] == whole["bytes"]
    print(f"the whole chain, from the start: {took}", flush=True)


with venue:
    for length in sys.argv[4:]:
        grow_to(int(length))
        measure()
