"""Calls beyond what a gateway can read get no refusal, and wait for over 5 s.

The gateway has a quarter of a core. In a correct system each gets its result or a refusal in time (promises 11 and 18).
With CONTROL=1 the load is a fortieth.
"""

import os

from loads import begin_small, busy, offer, total
from scene import CASH, CONTROL, main


def scenario(venue):
    rate = 1_000 if CONTROL else 40_000
    begin_small(venue)
    with busy(os.sched_getaffinity(venue.nodes["gateway-0"]["pid"]), 3):
        seconds = offer(venue, "over HTTP/2", "http2", 20, CASH, [rate] * 6)
    longest, unanswered = max(second["longest_ms"] for second in seconds), total(seconds, "broken", "unsent")
    if longest > 5_000 or unanswered:
        return f"a call waited {longest} ms, and {unanswered} got no answer"


main(scenario)
