"""A clerk gives scarce bonds to a younger instruction, though an older one was free to settle before they arrived.

Promise 230: the oldest goes first. A seller has two deliveries of 100, and holds the older. In one request its
broker releases that hold, and then moves 100 bonds in. No node fails or restarts. The younger delivery settles, and
the older is left to fail. A correct clerk settles the older. CONTROL=1 releases the hold in a request of its own, a
second earlier.
"""

import time

from books_scenes import CONTROL, balance, begin, bond, main, must, op, wait_for

SELLER, STOCK, ISSUER, TODAY, ROUNDS = 10, 11, 20, "2027-03-01", 5


def scenario(venue):
    begin(venue, TODAY)
    must(venue, 0, op("open_accounts", first=10, count=2, broker=1), op("open_accounts", first=20, count=30, broker=2))
    overtaken = 0
    for asset in range(5, 5 + ROUNDS):
        older, younger = 20 + asset, 30 + asset
        must(venue, 0, bond(asset, ISSUER, "2030-01-15"), op("issue", asset=asset, first=STOCK, amount=100))
        for buyer in (older, younger):
            deal = op("instruct", seller=SELLER, buyer=buyer, ref=asset, asset=asset, quantity=100, settle_date=TODAY)
            must(venue, 1, {**deal, "held": buyer == older})
            must(venue, 2, deal)
        time.sleep(1)
        request = [op("set_hold", seller=SELLER, buyer=older, ref=asset, held=False)]
        if CONTROL:
            must(venue, 1, request.pop())
            time.sleep(1)
        must(venue, 1, *request, op("transfer", from_=STOCK, to=SELLER, asset=asset, amount=100))
        wait_for("a clerk to settle", lambda asset=asset: balance(venue, SELLER, asset) == 0)
        overtaken += balance(venue, younger, asset) > 0
    return [f"the younger instruction got the bonds in {overtaken} of {ROUNDS} rounds"] * (overtaken > 0)


main(scenario)
