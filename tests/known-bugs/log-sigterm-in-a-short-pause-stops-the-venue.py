#!/usr/bin/env python3
"""Whenever a majority is up and in touch again, the venue serves with no operator (promises 13 and 14).

One sequencer of three is paused for 3 s (CUT=1: cut off). Meanwhile another gets SIGTERM.
That has the paused one excused, and nothing readmits it without the stopped one. ROLE=ledger does so to the ledgers.
CONTROL=1 sends SIGKILL in place of SIGTERM.
"""

import os
import signal
import time

from launcher import within
from scene import CONTROL, main

CUT, ROLE = os.environ.get("CUT") == "1", os.environ.get("ROLE", "sequencer")


def scenario(venue):
    venue.launch("--slot-ms", 1000, "--executors", 1)
    venue.fund()
    venue.wait_healthy()
    stays, silent, stopped = sorted(venue.named(ROLE), key=lambda it: -venue.metric(it, "leader"))
    if CUT:
        venue.cut([link for it in (stays, stopped) for link in [(it, silent), (silent, it)]])
    else:
        venue.signal(silent, signal.SIGSTOP)
    time.sleep(1)
    venue.signal(stopped, signal.SIGKILL if CONTROL else signal.SIGTERM)
    time.sleep(2)
    venue.cut([]) if CUT else venue.signal(silent, signal.SIGCONT)
    time.sleep(5)

    def works():
        status, answer = venue.pay()
        if status != 200 or ROLE == "sequencer":
            return status == 200
        return within(15, lambda: int(venue.get("/v1/status")["final"]) >= int(answer["results"][0]["seq"]))

    if within(70, works, 1):
        return None
    seen = f"two of three are up and in touch, and nothing works 75 s later: {venue.pay()}"
    done = venue.run("resume", "--dir", venue.dir, "--confirm")
    print("resume:", done.returncode, done.stdout, done.stderr, "then it works:", within(15, works, 1))
    return seen


main(scenario)
