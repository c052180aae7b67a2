"""Two coupons are declared by hand before the first's date. After `--paid` for that, the second is declared again.

A correct command asks about the second too. With CONTROL=1 that is declared on its own eve.
"""

from books_scenes import CONTROL, balance, begin, bond, command, main, must, op, open_day, wait_for, within


def scene(venue):
    begin(venue, "2028-01-10")
    must(venue, 0, op("open_accounts", first=10, count=2, broker=1), op("issue", asset=1, first=10, amount=10**9))
    must(venue, 0, bond(2, 10, "2030-01-15"), op("issue", asset=2, first=11, amount=100_000))
    today = "2028-02-14" if CONTROL else "2028-01-15"
    for count, date in enumerate(["2028-01-14", today] if CONTROL else ["2028-01-13", "2028-01-14"], 1):
        must(venue, 0, op("set_date", date=date), op("announce", asset=2, record_date=date))
        must(venue, 0, op("declare", asset=2, rate=5 * 10**9))
        wait_for("the clerks", lambda count=count: balance(venue, 11) == 500 * count)
    [january] = open_day(venue, today)[1]
    command(venue, "open-day", today, "--confirm", "--paid", january["question"]).check_returncode()
    open_day(venue, "2028-02-15")
    return ["February's coupon is paid twice"] * within(3, lambda: balance(venue, 11) > 1000)


main(scene)
