"""Feeds that catch up delay every other broker's live feed, at every gateway, and the answers that carry `legs`.

Nothing fails. One broker reads its feed from the start of 3,000,000 transactions, at each of six gateways (the number
in docs/operators/sizing.md), as brokers do after an outage. Every gateway asks the same archive, whose one splitter
takes questions in turn, so each question for a live entry waits behind a full page for each gateway that is behind.

A feed that falls behind delays nobody else. In a correct system another broker's entries arrive on its feed within a
few milliseconds of their confirmation, as they do before. The script allows a median of 100 ms. Plain payments are
timed too, to show that the machine is not merely busy. With CONTROL=1 the six feeds start at the end of the log.
"""

import http.client
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from statistics import median

from bulk import FIRST, must
from launcher import require, within
from scene import CASH, CONTROL, main, op, transfer

GATEWAYS, REQUESTS, SECONDS = 6, 600, 3
LAG_MS_MAX = 100


def follow(venue, broker, first, gateway, arrivals):
    connection = http.client.HTTPConnection(venue.gateways[gateway].partition("//")[2])
    connection.request("GET", f"/v1/feed?from={first}", headers={"Authorization": f"Bearer {venue.keys[str(broker)]}"})
    try:
        for line in connection.getresponse():
            if line.startswith(b"id:"):
                arrivals[int(line[3:])] = time.monotonic()
    except (OSError, http.client.HTTPException):
        pass  # The venue was stopped.


def start_following(*arguments):
    threading.Thread(target=follow, args=arguments, daemon=True).start()


def measure(venue, arrivals):
    """The medians, in ms, of a payment's confirmation and of the time from then until it is on broker 1's feed."""
    payments, end = [], time.monotonic() + SECONDS
    while time.monotonic() < end:
        began = time.monotonic()
        status, answer = venue.once("/v1/transactions", 1, {"txs": [transfer(10, 11, CASH, 1)]})
        require(status == 200, f"a payment failed: {answer}")
        payments.append((int(answer["results"][0]["seq"]), began, time.monotonic()))
        time.sleep(0.02)
    require(within(20, lambda: payments[-1][0] in arrivals, 0.05), "the live feed has stopped")
    waits, lags = zip(*((confirmed - began, arrivals[seq] - confirmed) for seq, began, confirmed in payments))
    return round(1000 * median(waits)), round(1000 * median(lags))


def scenario(venue):
    venue.launch("--gateways", str(GATEWAYS))
    venue.fund()
    must(venue, 0, [op("open_accounts", first=FIRST, count=1000, broker=3)])
    must(venue, 0, [op("issue", asset=CASH, first=FIRST, count=1000, amount=10**9)])
    others = [transfer(FIRST + it % 999, FIRST + it % 999 + 1, CASH, 1) for it in range(4999)]
    body = json.dumps({"txs": [*others, transfer(FIRST, 20, CASH, 1)]}).encode()
    with ThreadPoolExecutor(2) as pool:
        taken = pool.map(lambda _: venue.ask("/v1/transactions", 3, body)[0] == 200, range(REQUESTS))
        require(sum(taken) > REQUESTS * 0.9, "too few requests were taken")
    last = int(venue.get("/v1/status")["executed"])

    def stages():
        return map(int, map(venue.get("/v1/status").get, ["stored", "checked"]))

    require(within(150, lambda: min(stages()) >= last, 1), "the history was not stored and checked")
    time.sleep(5)

    arrivals = {}
    start_following(venue, 1, last + 1, 0, arrivals)
    wait, lag = measure(venue, arrivals)
    require(lag < LAG_MS_MAX / 4, f"the live feed is {lag} ms late on a quiet venue")
    for gateway in range(GATEWAYS):
        start_following(venue, 2, last + 1 if CONTROL else 1 + gateway * 100_000, gateway, {})
    later_wait, later_lag = measure(venue, arrivals)
    seen = f"the live feed's lag went from {lag} ms to {later_lag}, and a payment's wait from {wait} ms to {later_wait}"
    require(later_wait < LAG_MS_MAX / 2, f"the machine is too busy: {seen}")
    if later_lag > LAG_MS_MAX:
        return seen
    print(seen)


main(scenario)
