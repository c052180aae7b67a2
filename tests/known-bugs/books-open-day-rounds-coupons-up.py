"""A coupon that `open-day` declares pays large holders more than the bond's terms give, and takes that from the
issuer.

Promise 234: each holder's amount is rounded down. 4% a year, paid monthly, is a 300th of the holding. A correct
system pays `holding // 300`. CONTROL=1 has a bond of 6%, whose monthly rate is a finite decimal.
"""

from books_scenes import CASH, CONTROL, balance, begin, bond, main, must, need, op, open_day, wait_for

ISSUER, BOND, BPS = 30, 5, 600 if CONTROL else 400
HOLDINGS = {10: 10_000_000_199, 11: 500_000_000_000, 12: 3_000_000_000_000}


def scenario(venue):
    begin(venue, "2027-03-05")
    must(venue, 0, op("open_accounts", first=10, count=3, broker=1), op("open_accounts", first=ISSUER, broker=3))
    must(venue, 0, bond(BOND, ISSUER, "2030-03-08", BPS), op("issue", asset=CASH, first=ISSUER, amount=10**12))
    must(venue, 0, *(op("issue", asset=BOND, first=account, amount=held) for account, held in HOLDINGS.items()))
    need(open_day(venue, "2027-03-08")[0] == 0, "the coupon was not declared")
    wait_for("the clerks to pay", lambda: not venue.ask(f"/v1/assets/{BOND}")[1]["paying"])
    paid = [(held, balance(venue, account), held * BPS // 120_000) for account, held in HOLDINGS.items()]
    return [f"a holding of {held} got {got}, and is owed {owed}" for held, got, owed in paid if got != owed]


main(scenario)
