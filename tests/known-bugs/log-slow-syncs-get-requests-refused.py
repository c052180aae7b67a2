#!/usr/bin/env python3
"""Syncs of 100 ms on both followers get nobody refused (docs/operators/storage.md).

At 50,000 a second, some runs refuse a third to a half for 3 to 7 s. It is intermittent, and was seen only on a crowded
machine. The control refused some there too, so use idle cores. CONTROL=1 slows no disk. Needs `cc`.
"""

import json
import subprocess
import time

import slow_disks
from scene import CONTROL, main

slow_disks.MACHINES = slow_disks.MACHINES.replace("gateway", "gateway*2")


def scenario(venue):
    slow_disks.begin(venue, "if (IS_SLOW) usleep(100000)")
    load = ["bench", "--cluster", venue.dir / "cluster.json", "--workload", "plain", "--accounts", 20_000, "--json"]
    load += ["--reads", 0, "--shared-connections", "--references"]
    venue.succeed(*load, "--rate", 1000, "--seconds", 1)
    running = venue.spawn([venue.program, *load, "--rate", 50_000, "--seconds", 12], stdout=subprocess.PIPE)
    time.sleep(3)
    leader = venue.leader()
    for name in venue.named("sequencer"):
        if name != leader and not CONTROL:
            slow_disks.spoil(venue, name)
    series = json.loads(running.stdout.read())["series"]
    print("refused, and p99 of the confirmed:", [(it["refused"], round(it["confirmed_p99_ms"])) for it in series])
    if refused := sum(it["refused"] for it in series):
        return f"{refused} were refused"


main(scenario)
