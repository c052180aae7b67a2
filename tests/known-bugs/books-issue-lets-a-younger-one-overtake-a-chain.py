"""A younger instruction takes scarce bonds from an older one, if an `issue` funds the older through a third.

Promise 230. The oldest instruction brings the cash that the second needs. One request issues cash to the oldest's
buyer, and then transfers some to the youngest's. `may_have_funded_rival` looks only at the second's own balances, so
the youngest settles while the issued balance is being read.

A correct clerk settles the two older ones. CONTROL=1 brings the same cash by a `transfer`.
"""

import time

from books_scenes import CASH, CONTROL, balance, begin, bond, main, must, op, wait_for

SELLER, BANK, TODAY, ROUNDS, OTHER = 10, 11, "2027-03-01", 5, 4


def scenario(venue):
    begin(venue, TODAY)
    must(venue, 0, op("open_accounts", first=10, count=2, broker=1), op("open_accounts", first=20, count=40, broker=2))
    must(venue, 0, op("issue", asset=CASH, first=BANK, amount=10**6), bond(OTHER, BANK, "2030-03-01"))
    overtaken = 0
    for asset in range(5, 5 + ROUNDS):
        oldest, older, younger = 40 + asset, 20 + asset, 30 + asset
        must(venue, 0, bond(asset, BANK, "2030-03-01"), op("issue", asset=asset, first=SELLER, amount=100))
        must(venue, 0, op("issue", asset=OTHER, first=older, amount=100))
        terms = {"ref": asset, "quantity": 100, "cash_amount": 100, "settle_date": TODAY}
        must(venue, 2, op("instruct", seller=older, buyer=oldest, asset=OTHER, **terms))
        for buyer in (older, younger):
            must(venue, 0, *(op("instruct", by=it, seller=SELLER, buyer=buyer, asset=asset, **terms) for it in (1, 2)))
        time.sleep(1)
        funding = op("transfer", from_=BANK, to=oldest) if CONTROL else op("issue", first=oldest)
        fundings = [funding, op("transfer", from_=BANK, to=younger)]
        must(venue, 0, *({**it, "asset": CASH, "amount": 200} for it in fundings))
        wait_for("a clerk to settle", lambda asset=asset: balance(venue, SELLER, asset) == 0)
        overtaken += balance(venue, younger, asset) > 0
    return [f"the youngest instruction got the bonds in {overtaken} of {ROUNDS} rounds"] * (overtaken > 0)


main(scenario)
