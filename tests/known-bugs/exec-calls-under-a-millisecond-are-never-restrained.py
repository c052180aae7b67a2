"""One broker holds up the log for as long as it likes, if it cuts its slow calls into ones of under 1 ms.

It is the work of exec-mildly-slow-calls-are-never-restrained.py in 192 calls, which a lower threshold would miss too.

Promise 15. In a correct system that broker is soon restrained. With CONTROL=1 its calls are quick.
"""

import statistics
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from launcher import code_of
from scene import CASH, CONTROL, main, transfer
from slow_rules import FUND, SLOW, set_sleeper, set_up_sleeper

CALLS = 192
QUANTITY = 1 if CONTROL else SLOW


def scenario(venue):
    def repeat(broker, txs, rest):
        seen = []
        while (began := time.monotonic()) < end:
            answer = venue.submit(broker, txs, broker)
            if code_of(answer) == "too_large":
                txs = txs[: max(1, int(answer[1]["error"]["fits"]))]
            if began > end - 10:
                seen.append((time.monotonic() - began, code_of(answer)))
            time.sleep(rest)
        return seen

    set_up_sleeper(venue)
    set_sleeper(venue, 48_000 // CALLS)
    end = time.monotonic() + 20
    with ThreadPoolExecutor(1) as pool:
        slow = pool.submit(repeat, 1, [transfer(10, 11, FUND, QUANTITY)] * CALLS, 0.005)
        median = statistics.median(wait for wait, _ in repeat(2, [transfer(20, 21, CASH, 1)], 0.02))
    codes = Counter(answer for _, answer in slow.result())
    seen = f"after 10 s, another broker's payments wait {median:.3f} s at the median; the slow one gets {dict(codes)}"
    print(seen)
    return seen if median > 0.05 else None


main(scenario)
