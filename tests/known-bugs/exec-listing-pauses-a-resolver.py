"""A listing of instructions holds up payments for a whole slow call, if a balance that the call reads keeps changing.

The call's verdict from the sideline is then stale, and the resolver makes it again in place.

Promise 15. In a correct system the payments do not notice. With CONTROL=1 they leave that balance alone.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from scene import CASH, CONTROL, main, transfer
from slow_rules import FUND, ISSUER, SLOW, set_up_sleeper

PAYEE = 21 if CONTROL else ISSUER


def scenario(venue):
    set_up_sleeper(venue)
    venue.must(0, [{"op": "set_feature_level", "level": 2}, {"op": "set_date", "date": "2030-01-02"}])
    for name in venue.named("clerk"):
        os.kill(venue.nodes[name]["pid"], signal.SIGSTOP)
    deal = {"asset": FUND, "quantity": SLOW, "cash_amount": 0, "settle_date": "2030-01-02"}
    venue.must(1, [{"op": "instruct", "seller": 10, "buyer": 11, "ref": 1, **deal}])
    end = time.monotonic() + 8

    def repeat(ask):
        waits = []
        while (began := time.monotonic()) < end:
            ask()
            waits.append(time.monotonic() - began)
            time.sleep(0.005)
        return waits

    with ThreadPoolExecutor(1) as pool:
        pool.submit(repeat, lambda: venue.once("/v1/instructions"))
        waits = repeat(lambda: venue.submit(2, [transfer(20, PAYEE, CASH, 1)]))
    if max(waits) > 0.05:
        return f"another broker's payment waited {max(waits):.3f} s"


main(scenario)
