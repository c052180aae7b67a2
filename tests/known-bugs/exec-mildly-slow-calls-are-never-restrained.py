"""One broker holds up the log for as long as it likes, with one request of twelve calls of 12 ms after another.

No call is slow enough to count across requests, and no request is slow enough to be struck.

Promise 15. In a correct system that broker is soon restrained. With CONTROL=1 its calls are quick.
"""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from scene import CASH, CONTROL, main, transfer
from slow_rules import FUND, SLOW, set_sleeper, set_up_sleeper

QUANTITY = 1 if CONTROL else SLOW


def scenario(venue):
    set_up_sleeper(venue)
    set_sleeper(venue, 4_000)
    end = time.monotonic() + 8

    def repeat(broker, txs, rest):
        waits = []
        while (began := time.monotonic()) < end:
            venue.submit(broker, txs, broker)
            waits.append(time.monotonic() - began)
            time.sleep(rest)
        return waits

    with ThreadPoolExecutor(1) as pool:
        pool.submit(repeat, 1, [transfer(10, 11, FUND, QUANTITY)] * 12, 0.005)
        median = statistics.median(repeat(2, [transfer(20, 21, CASH, 1)], 0.02))
    if median > 0.05:
        return f"another broker's payments waited {median:.3f} s at the median"


main(scenario)
