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
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

RATE = 60_000
# A short chain is grown slowly, so that it has some snapshots too.
SECONDS_MIN = 25
SAMPLES = int(os.environ.get("SAMPLES", 16))

program, folder, accounts = sys.argv[1], Path(sys.argv[2]).resolve(), sys.argv[3]
cluster_file = folder / "cluster.json"
store = f"file://{folder}/store"


def run(*arguments):
    """Runs a command, and gives its JSON and what it took."""
    command = [program, *map(str, arguments), "--json", "--cluster", cluster_file]
    began, before = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
    output = subprocess.run(command, check=True, capture_output=True).stdout
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    return json.loads(output), f"{time.monotonic() - began:.2f} s, {cpu:.2f} s of CPU"


def wait_until(condition, period):
    while not condition():
        time.sleep(period)


def grow_to(length):
    while (missing := length - int(run("status")[0]["executed"])) > length // 100:
        seconds = max(missing // RATE, SECONDS_MIN)
        load = ["--rate", missing // seconds, "--seconds", seconds, "--reads", 0]
        run("bench", "--workload", "plain", "--accounts", accounts, *load)
    end = run("status")[0]["executed"]
    wait_until(lambda: run("status")[0]["final"] == end, 1)


def is_healthy(node):
    try:
        return urllib.request.urlopen(node["url"] + "/health", timeout=1).status == 200
    except OSError:
        return False


def restart(node, keep_checkpoint):
    """Kills a replica and starts it again. Gives its process, and the time until it is healthy."""
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)
    if not keep_checkpoint:
        next(Path(node["data_dir"]).rglob("checkpoint")).unlink()
    began = time.monotonic()
    process = subprocess.Popen(node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    node["pid"] = process.pid
    wait_until(lambda: is_healthy(node), 0.005)
    seconds = time.monotonic() - began
    read_bytes = int(Path(f"/proc/{process.pid}/io").read_text().split()[1])
    return process, f"{seconds:.2f} s, {read_bytes / 1e6:.0f} MB read"


def measure(replica, processes):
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
    gateway = json.loads(cluster_file.read_text())["gateways"][0]
    print(f"batch {last}, with a gateway's snapshot: {run('audit', '--batch', last, '--snapshot', gateway)[1]}")
    print(f"the verdict on batch {last}: {run('challenge', '--batch', last)[1].split(',')[0]}")
    for keep_checkpoint in (True, False):
        process, took = restart(replica, keep_checkpoint)
        processes.append(process)
        print(f"a replica's restart, {'with' if keep_checkpoint else 'without'} its checkpoint: {took}")
    afresh, took = run("audit")
    assert afresh["root"] == whole["root"] and afresh["bytes"] == whole["bytes"]
    print(f"the whole chain, from the start: {took}", flush=True)


def main():
    # The archives keep little history, so that a long chain fits in a small folder.
    settings = ["--set", "archive.history_bytes=0", "--set", "archive.history_ms=0"]
    up = [program, "up", "--dir", folder, "--slot-ms", "200", "--executors", "2", *settings]
    processes = [subprocess.Popen(up, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)]
    try:
        wait_until(cluster_file.exists, 0.1)
        replica = next(node for node in json.loads(cluster_file.read_text())["nodes"] if node["role"] == "ledger")
        for length in sys.argv[4:]:
            grow_to(int(length))
            measure(replica, processes)
    finally:
        for process in processes:
            process.terminate()
            process.wait()


main()
