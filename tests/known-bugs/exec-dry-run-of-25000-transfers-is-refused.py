#!/usr/bin/env python3
"""A dry run of under 25,000 transfers during an event gets `too_large`, though the real request is taken.

docs/reference/api.md gives its limit as "25,000 transfers during an event". `OVERLAY_WORK_MAX` was measured with
one sender. With a sender for each, whose entitlement must be stored, only about 22,900 transfers that join paid
ranges fit. Nothing fails, and there are no clerks to end the event. With CONTROL=1 all have one sender.
"""

from launcher import code_of, require
from scene import CASH, CONTROL, main, op, transfer

FUND, ISSUER, SENDERS, RECEIVERS, COUNT = 2, 5, 1000, 51_000, 24_000


def scenario(venue):
    venue.launch("--clerks", 0, "--executors", 2)
    venue.fund()
    venue.must(0, [op("set_date", date="2030-01-02"), op("set_feature_level", level=4)])
    fund = op("list_asset", asset=FUND, symbol="FUND", kind="fund", cash=CASH, issuer=ISSUER, price=10**6)
    cash = op("issue", asset=CASH, first=ISSUER, amount=10**17)
    venue.must(0, [op("open_accounts", first=ISSUER, broker=0), cash, fund])
    venue.must(0, [op("open_accounts", first=it, count=1000, broker=2) for it in range(SENDERS, 101_000, 1000)])
    holders = range(SENDERS, SENDERS + COUNT, 1000)
    venue.must(0, [op("issue", asset=FUND, first=it, count=1000, amount=10**6) for it in holders])
    venue.must(0, [op("announce", asset=FUND, record_date="2030-01-02"), op("declare", asset=FUND, rate=10**10)])
    for first in range(RECEIVERS, 101_000, 10_000):
        venue.must(0, [op("pay_holders", asset=FUND, first=it) for it in range(first, first + 10_000, 2)])
    gifts = [transfer(SENDERS + (0 if CONTROL else it), RECEIVERS + 2 * it + 1, FUND, 1) for it in range(COUNT)]
    txs = [op("atomic", txs=gifts[it : it + 16]) for it in range(0, COUNT, 16)]
    answer = venue.ask("/v1/transactions", 2, {"dry_run": True, "txs": txs})
    require(code_of(answer) in ("ok", "too_large"), f"it failed: {answer}")
    venue.must(2, txs)
    if answer[0] != 200:
        return f"of {COUNT} transfers only {16 * int(answer[1]['error']['fits'])} fit, and the real request was taken"


main(scenario)
