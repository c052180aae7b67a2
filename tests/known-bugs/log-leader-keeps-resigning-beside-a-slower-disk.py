"""A venue serves while a majority of its sequencers is up and in touch, also if one of those has a slow disk.

One of three sequencers is down, and the other follower needs 400 ms for a sync. `Timers::quorum_timeout` allows a
follower three times the leader's OWN last sync, so a leader with a quick disk resigns at each of the follower's syncs.
Its log is the longer, so it is elected again, and so on. c30b984e mended only disks that are equally slow.

Promises 13 and 14. CONTROL=1 slows the leader's disk too, and the venue then serves. Needs `cc`.
"""

import time
from collections import Counter

from launcher import code_of
from scene import CONTROL, main
from slow_disks import SLOW, begin, spoil


def scenario(venue):
    begin(venue, SLOW)
    leader = venue.leader()
    down, slow = (name for name in venue.named("sequencer") if name != leader)
    venue.kill(down)
    time.sleep(3)
    leader, slow = (leader, slow) if venue.leader() == leader else (slow, leader)
    term, codes = venue.metric(leader, "term"), Counter()
    for name in [slow, leader] if CONTROL else [slow]:
        spoil(venue, name)
    end = time.monotonic() + 30
    while time.monotonic() < end:
        codes[code_of(venue.pay())] += 1
        time.sleep(0.2)
    terms = venue.metric(leader, "term") - term
    print(f"{terms:.0f} terms, {dict(codes)}")
    if codes["unavailable"] > codes["ok"]:
        return f"30 s beside one slow disk brought {terms:.0f} terms, and the answers {dict(codes)}"


main(scenario)
