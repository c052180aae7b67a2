"""On saturated cores a slow rule is struck only after seconds, and honest payments are late or refused meanwhile.

Calls count by processor time, of which each resolver gets a seventh of a core here.

Promises 52 and 103. In a correct system every payment is taken. With CONTROL=1 the cores are free.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from launcher import code_of
from scene import CASH, CONTROL, main, transfer
from slow_rules import FUND, SLOW, set_up_sleeper

LOOPS = 0 if CONTROL else 6 * len(os.sched_getaffinity(0))


def scenario(venue):
    def pay(turn):
        time.sleep(0.2 * turn)
        began = time.monotonic()
        return code_of(venue.submit(2, [transfer(20, 21, CASH, 1)])), time.monotonic() - began

    set_up_sleeper(venue)
    for _ in range(LOOPS):
        venue.spawn(["sh", "-c", "while :; do :; done"])
    with ThreadPoolExecutor(26) as pool:
        pool.submit(venue.submit, 1, [transfer(10, 11, FUND, SLOW)] * 2000)
        codes, waits = zip(*pool.map(pay, range(1, 26)), strict=True)
    if set(codes) != {"ok"}:
        return f"another broker's payments waited up to {max(waits):.1f} s, and got {dict(Counter(codes))}"


main(scenario)
