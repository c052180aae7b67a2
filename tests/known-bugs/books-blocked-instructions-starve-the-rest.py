"""Clerks settle no new instruction in the whole venue, and say that they are healthy, while blocked ones are woken
again and again.

Promises 229, 230 and 231. One buyer has 100,000 purchases that wait for cash, and the venue credits it with small
pay-ins (`issue`) ten times a second, which are enough for none. A funded instruction between two other accounts, in
another bond, then waits for as long as that goes on. A correct clerk settles it within a second; this allows 15.
CONTROL=1 brings the same cash by `transfer`. MARKS=1 has the purchases wait for a suspended bond instead, whose
mark ticks.
"""

import itertools
import os
import time

from books_scenes import CASH, CONTROL, balance, begin, bond, main, must, need, op, within

BUYER, GIVER, TAKER, TODAY, BLOCKED = 2, 3, 4, "2027-03-01", int(os.environ.get("BLOCKED", 100_000))
refs = itertools.count()


def instruct(seller, buyer, asset, cash):
    return op(
        "instruct",
        seller=seller,
        buyer=buyer,
        ref=next(refs),
        asset=asset,
        quantity=1,
        cash_amount=cash,
        settle_date=TODAY,
    )


def tick():
    if CONTROL:
        return op("transfer", from_=1, to=BUYER, asset=CASH, amount=1)
    if os.environ.get("MARKS"):
        return op("set_price", asset=5, price=900_000 + next(refs))
    return op("issue", asset=CASH, first=BUYER, amount=1)


def scenario(venue):
    begin(venue, TODAY, slot_ms=3000)
    venue.kill("referee-0")
    must(
        venue, 0, op("open_accounts", first=1, count=1000, broker=1), bond(5, 1, "2040-01-15"), bond(6, 1, "2040-01-15")
    )
    must(venue, 0, op("issue", asset=5, first=10, count=900, amount=10**6), op("issue", asset=6, first=GIVER, amount=9))
    must(
        venue,
        0,
        op("issue", asset=CASH, first=1, amount=10**6),
        op("set_asset", asset=5, suspended="MARKS" in os.environ),
    )
    for _ in range(BLOCKED // 5000):
        must(venue, 1, *(instruct(10 + place % 900, BUYER, 5, 10**7) for place in range(5000)))
    must(venue, 1, instruct(GIVER, TAKER, 6, 0))
    need(within(30, lambda: balance(venue, TAKER, 6) == 1), "the clerks did not catch up")

    for _ in range(10):
        must(venue, 0, tick())
        time.sleep(0.1)
    must(venue, 1, instruct(GIVER, TAKER, 6, 0))
    if within(15, lambda: must(venue, 0, tick()) and balance(venue, TAKER, 6) == 2):
        return []
    health = [venue.health(name)[0] for name in venue.named("clerk")]
    after = "settled" if within(10, lambda: balance(venue, TAKER, 6) == 2) else "did not settle"
    return [
        f"a funded instruction waited 15 s, with the clerks' health at {health}, and {after} once the ticks had stopped"
    ]


main(scenario)
