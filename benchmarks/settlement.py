#!/usr/bin/env python3
"""Times the stages of settlement on a running cluster, then measures its entries on the base ledger.

Usage: benchmarks/settlement.py CLUSTER_JSON TRANSACTIONS. Start it just before submitting that many.
"""

import base64
import json
import sys
import time
import urllib.request

ENTRY_BYTES_MAX = 262_144
STAGES = ("executed", "anchored", "published", "final")


def get(url, key):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {key}"})
    with urllib.request.urlopen(request, timeout=10) as response:
        return json.load(response)


def watch(gateway, key, total):
    """Samples the stages until all is final."""
    samples = []
    while not samples or samples[-1]["final"] < total:
        status = get(f"{gateway}/v1/status", key)
        stages = {stage: int(status[stage]) for stage in STAGES}
        samples.append({"time": time.monotonic(), "rewrites": status["rewrites"], **stages})
        time.sleep(0.25)
    return samples


def longest_wait(samples, stage):
    """The longest time from `executed` to first reaching a later stage."""
    def reached(seq):
        return next(sample["time"] for sample in samples if sample[stage] >= seq)
    return max(reached(sample["executed"]) - sample["time"] for sample in samples)


def venue_entries(ledger, key):
    entries = []
    while page := get(f"{ledger}/v1/entries?from={len(entries) + 1}&limit=8", key)["reply"]["entries"]:
        entries += page
    return [(entry["slot"], len(base64.b64decode(entry["payload"]))) for entry in entries if entry["author"] == "venue"]


def main():
    with open(sys.argv[1]) as file:
        cluster = json.load(file)
    key = cluster["keys"]["0"]
    samples = watch(cluster["gateways"][0], key, int(sys.argv[2]))
    for stage in STAGES[1:]:
        print(f"executed to {stage}: at most {longest_wait(samples, stage):.1f} s")
    slots, sizes = zip(*venue_entries(cluster["ledgers"][0], key))
    print(f"{sum(sizes)} bytes in {len(slots)} entries over {slots[-1] - slots[0] + 1} slots")
    print(f"{sum(size >= 0.99 * ENTRY_BYTES_MAX for size in sizes)} entries are 99% full")
    print(f"{samples[-1]['rewrites']} rewrites")


if __name__ == "__main__":
    main()
