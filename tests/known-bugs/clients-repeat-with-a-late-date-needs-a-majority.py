#!/usr/bin/env python3
"""Below level 4, an applied request whose `set_date` is not first gets no results without a majority.

Promise 33 gives it its results. With CONTROL=1 the `set_date` is first.
"""

import time

from launcher import code_of, new_id
from scene import CASH, CONTROL, main, op


def scenario(venue):
    venue.launch("--executors", 2)
    venue.fund()
    txs = [op("issue", asset=CASH, amount=1, first=10, count=1), op("set_date", date="2030-01-02")]
    body = {"id": new_id(), "txs": txs[::-1] if CONTROL else txs}
    venue.get("/v1/transactions", 0, body)
    time.sleep(1)
    venue.kill("sequencer-0", "sequencer-1")
    time.sleep(3)
    answer = venue.ask("/v1/transactions", 0, body, seconds=10)
    return answer[0] != 200 and f"the repeat got {code_of(answer)}: {answer[1]}"


main(scenario)
