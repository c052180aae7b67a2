"""A broker that sends its slow calls one at a time holds up everybody for as long as it likes, and is never struck.

Each call takes 0.1 s or more. The broker sends the next when it has the last one's result. The debts of a broker and
of a rule are forgotten as soon as the log has moved on, so neither ever reaches 250 ms, and each request is too short
for a gateway to throttle the broker. The log is then held up nearly all the time.

Promises 236 ("a rule whose calls of over 20 ms have taken 250 ms is suspended") and 103 ("one stall"). In a correct
system the rule is suspended after a few calls. With CONTROL=1 ten calls go in each request, and the first is struck.
"""

import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from exec import CASH, FUND, SLOW, code, main, set_up_sleeper, transfer

CALLS = 10 if os.environ.get("CONTROL") == "1" else 1


def scenario(venue):
    set_up_sleeper(venue)
    end = time.monotonic() + 15

    def repeat(broker, txs, rest):
        seen = []
        while (began := time.monotonic()) < end:
            if code(venue.submit(broker, txs, broker)) == "200":
                seen.append(time.monotonic() - began)
            time.sleep(rest)
        return seen

    with ThreadPoolExecutor(1) as pool:
        slow = pool.submit(repeat, 1, [transfer(10, 11, FUND, SLOW)] * CALLS, 0.005)
        waits = repeat(2, [transfer(20, 21, CASH, 1)], 0.02)
    taken = [it for it in slow.result() if it > 0.04]
    if sum(taken) > 5:
        return (
            f"{len(taken)} slow requests took {sum(taken):.1f} of 15 s, "
            f"with {venue.metric('resolver-0', 'strikes_total')} strikes; "
            f"another broker's cash payments waited {statistics.median(waits):.3f} s at the median, "
            f"and up to {max(waits):.3f} s"
        )


main(scenario)
