"""At feature level 2, an outage of the store stops feeds, the recent log, lookups and `"legs": true`.

Promises 67, 40 and 44. docs/brokers/history.md says that "transactions, the feed, the recent log" are "as usual"
while the store is full or away. Here it answers 503 while 220 MB are sequenced, which stand in for a few minutes of
trading at the brief's rate. A correct system then still shows a broker its newest entry. With RESTART=1 the
archives restart during the outage, with no load. CONTROL=1 leaves the store alone. LEVEL=1 has the outage at
feature level 1.
"""

import os

from books_scenes import CASH, CONTROL, begin, main, must, need, new_id, op, within
from outside import Bucket


def scenario(venue):
    bucket = Bucket(venue)
    begin(venue, "2027-03-01", slot_ms=1000, level=int(os.environ.get("LEVEL", 2)))
    venue.kill("referee-0")
    must(venue, 0, op("open_accounts", first=10, count=2, broker=1), op("issue", asset=CASH, first=10, amount=10**9))
    payment = op("transfer", from_=10, to=11, asset=CASH, amount=1)

    def problems():
        seq, wrong = must(venue, 1, payment, payment), []
        for path in (f"/v1/log?from={seq}", f"/v1/feed/next?from={seq}", f"/v1/transactions/{seq}"):
            status, answer = venue.once(path, 1)
            if status != 200 or not (answer.get("entries") or answer.get("entry")):
                wrong.append(f"{path} gives {status} {answer}")
        status, answer = venue.once("/v1/transactions", 1, {"id": new_id(), "legs": True, "txs": [payment]})
        return wrong + [f"a payment with legs gives {status} {answer}"] * (status != 200)

    need(within(20, lambda: not problems()), "the entries could not be read before the outage")
    venue.settle("stored")
    if not CONTROL:
        bucket.fault = lambda verb, key: (503, "ServiceUnavailable")
    if os.environ.get("RESTART"):
        venue.kill(*venue.named("archive"))
        venue.start(*venue.named("archive"))
    else:
        venue.add_ballast(220)
    return [] if within(30, lambda: not problems()) else problems()


main(scenario)
