#!/usr/bin/env python3
"""Followers that are silent in a sync cost no election, if they answer within 1.2 s (docs/internals/failures.md).

Of five sequencers, three followers stall for 300 ms. The leader falls silent, the fourth follower is awake and asks for
pre-votes, and the leader resigns at once (`followers.clear()` in `Election::step`), though that one has no
majority either.

CONTROL=1 stalls all four followers. Needs `cc`.
"""

import os
import threading
import time

import slow_disks
from scene import CONTROL, main

STALLS = 12
slow_disks.MACHINES = slow_disks.MACHINES.replace("[1-3] sequencer", "[1-5] sequencer")
slow_disks.MACHINES = slow_disks.MACHINES.replace("127.0.", f"127.{os.environ.get('NET', 0)}.")


def scenario(venue):
    for name in ("sequencer-3", "sequencer-4"):
        venue.environments[name] = {"LD_PRELOAD": f"{venue.work}/slow.so", "SLOW_IF": f"{venue.work}/{name}.slow"}
    slow_disks.begin(venue, "while (IS_SLOW) usleep(2000)")

    def trade():
        while True:
            venue.pay()
            time.sleep(0.005)

    threading.Thread(target=trade, daemon=True).start()
    elections = 0
    for _ in range(STALLS):
        time.sleep(2)
        leader = venue.leader()
        term = venue.metric(leader, "term")
        slow = [it for it in venue.named("sequencer") if it != leader][: 4 if CONTROL else 3]
        for name in slow:
            slow_disks.spoil(venue, name)
        time.sleep(0.3)
        for name in slow:
            (venue.work / f"{name}.slow").unlink()
        time.sleep(0.3)
        elections += venue.metric(venue.leader(), "term") > term
    print(f"{elections} of {STALLS} stalls brought an election")
    if elections > STALLS // 3:
        return "the leader resigns for its followers' syncs"


main(scenario)
