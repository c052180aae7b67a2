#!/usr/bin/env python3
"""Eight brokers' dry runs, each within its limits and sent one at a time, keep another's payments far over 200 ms.

A pass may hold a resolver's thread for 0.15 s or more. The resolver is silent meanwhile, so the gateway asks the
other too, and the passes of several brokers follow each other on both. The brief: "Each transaction must get a
confirmed result within 200 ms". There is an event, and no clerks to end it. With CONTROL=1 there is no event, so
the same requests are light. This goes by the clock.
"""

import collections
import json
import threading
import time

from launcher import code_of
from scene import CASH, CONTROL, main, op, transfer

FUND, ISSUER, FIRST, COUNT, SECONDS = 2, 5, 1000, 24_000, 12
BROKERS = range(3, 11)


def scenario(venue):
    venue.launch("--clerks", 0, "--executors", 2)
    venue.fund()
    venue.must(0, [op("set_date", date="2030-01-02"), op("set_feature_level", level=4)])
    fund = op("list_asset", asset=FUND, symbol="FUND", kind="fund", cash=CASH, issuer=ISSUER, price=10**6)
    cash = op("issue", asset=CASH, first=ISSUER, amount=10**17)
    venue.must(0, [op("open_accounts", first=ISSUER, broker=0), cash, fund])
    venue.must(0, [op("open_accounts", first=it, count=1000, broker=2) for it in range(FIRST, FIRST + COUNT, 1000)])
    for it in BROKERS:
        opening = op("open_accounts", first=10 * it, broker=it)
        venue.must(0, [opening, op("issue", asset=FUND, first=10 * it, amount=10**9)])
    if not CONTROL:
        venue.must(0, [op("announce", asset=FUND, record_date="2030-01-02"), op("declare", asset=FUND, rate=10**10)])

    def body_of(broker):
        gifts = [transfer(10 * broker, FIRST + it * 7919 % COUNT, FUND, 1) for it in range(COUNT)]
        txs = [op("atomic", txs=gifts[it : it + 16]) for it in range(0, COUNT, 16)]
        return json.dumps({"dry_run": True, "txs": txs}).encode()

    bodies, tried, waits = {it: body_of(it) for it in BROKERS}, collections.Counter(), []
    end = time.monotonic() + SECONDS

    def keep_trying(broker):
        while time.monotonic() < end:
            tried[code_of(venue.once("/v1/transactions", broker, bodies[broker], gateway=broker))] += 1
            time.sleep(2)

    def pay():
        began = time.monotonic()
        is_ok = venue.pay()[0] == 200
        waits.append(time.monotonic() - began if is_ok else SECONDS)

    threads = [threading.Thread(target=keep_trying, args=(it,)) for it in BROKERS]
    [it.start() for it in threads]
    while time.monotonic() < end:
        threads.append(threading.Thread(target=pay))
        threads[-1].start()
        time.sleep(0.05)
    [it.join() for it in threads]
    late = sum(it > 0.2 for it in waits)
    seen = f"{late} of {len(waits)} payments took over 200 ms, up to {max(waits):.2f} s, beside dry runs {dict(tried)}"
    print(seen)
    if late > len(waits) / 20:
        return seen


main(scenario)
