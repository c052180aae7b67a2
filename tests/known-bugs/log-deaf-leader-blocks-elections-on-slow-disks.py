#!/usr/bin/env python3
"""When the leader can send but hears nothing, the other two elect one of themselves, also if syncs are slow.

The deaf replica resigns and asks for pre-votes every 30 ms. Each one that a follower grants sets `voting_until`
(`Election::yield_to`) to three syncs ahead, so the follower never stands, and the log has no leader
until the cut heals.

SYNC_MS (default 250) is every sequencer's sync. CONTROL=1 cuts the leader off both ways. Needs `cc`.
"""

import os
import threading
import time

import slow_disks
from launcher import code_of, within
from scene import CONTROL, main

SYNC_MS, ROUNDS = int(os.environ.get("SYNC_MS", 250)), int(os.environ.get("ROUNDS", 8))
slow_disks.MACHINES = slow_disks.MACHINES.replace("127.0.", f"127.{os.environ.get('NET', 0)}.")


def scenario(venue):
    slow_disks.begin(venue, f"if (IS_SLOW) usleep({SYNC_MS * 1000})")
    sequencers, stuck = venue.named("sequencer"), []

    def trade():
        while True:
            threading.Thread(target=venue.pay, daemon=True).start()
            time.sleep(0.05)

    threading.Thread(target=trade, daemon=True).start()
    for name in sequencers:
        slow_disks.spoil(venue, name)
    for _ in range(ROUNDS):
        time.sleep(4)
        venue.wait_healthy(*sequencers)
        leader = venue.leader()
        others = [it for it in sequencers if it != leader]
        term, began = venue.metric(leader, "term"), time.time()
        venue.cut([(it, leader) for it in others] + [(leader, it) for it in others if CONTROL])
        elected = within(20, lambda others=others: any(venue.metric(it, "leader") for it in others))
        terms = [venue.metric(it, "term") - term for it in others]
        print(f"elected {elected} after {time.time() - began:.1f} s, terms +{terms}", flush=True)
        if not elected:
            stuck.append(code_of(venue.pay()))
        venue.cut([])
    if stuck:
        return f"in {len(stuck)} of {ROUNDS} cuts two sound sequencers had no leader for 20 s; payments got {stuck}"


main(scenario)
