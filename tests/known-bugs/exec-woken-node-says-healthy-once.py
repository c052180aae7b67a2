#!/usr/bin/env python3
"""A node that has been out of touch for 4 s is not healthy.

Nodes are paused for 6 s, and asked for /health just before they wake, as a prober would. Some answer 200, and 503 a
moment later. CONTROL=1 asks 0.4 s after they wake.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from scene import CONTROL, main


def scenario(venue):
    venue.launch("--executors", 2, "--clerks", 0)
    venue.fund()

    def is_healthy(name):
        time.sleep(0.9 if CONTROL else 0)
        return venue.health(name)[0] == 200

    for turn in range(10):
        venue.wait_healthy()
        names = [f"resolver-{turn % 2}", f"executor-{turn % 2}", f"archive-{turn % 3}"]
        for name in names:
            venue.signal(name, signal.SIGSTOP)
        time.sleep(5.5)
        with ThreadPoolExecutor() as pool:
            answers = pool.map(is_healthy, names)
            time.sleep(0.5)
            for name in names:
                venue.signal(name, signal.SIGCONT)
            if any(answers):
                return "a node was healthy as it woke from a pause of 6 s"
    return None


main(scenario)
