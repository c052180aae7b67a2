"""March's coupon is declared by hand in January. After `--unpaid` for January and February, it is declared again.

A correct command asks about March too. With CONTROL=1 that coupon is declared on its own eve.
"""

from books_scenes import CONTROL, balance, begin, bond, command, main, must, op, open_day, wait_for, within


def scene(venue):
    begin(venue, "2028-01-10")
    must(venue, 0, op("open_accounts", first=10, count=2, broker=1), op("issue", asset=1, first=10, amount=10**9))
    must(venue, 0, bond(2, 10, "2030-01-15"), op("issue", asset=2, first=11, amount=100_000))
    by_hand = "2028-03-14" if CONTROL else "2028-01-14"
    for count, date in enumerate(sorted([by_hand, "2028-01-15", "2028-02-15"]), 1):
        if date == by_hand:
            must(venue, 0, op("set_date", date=date), op("announce", asset=2, record_date=date))
            must(venue, 0, op("declare", asset=2, rate=5 * 10**9))
        elif (payment := open_day(venue, date)[1][0])["state"] == "in_doubt":
            command(venue, "open-day", date, "--confirm", "--unpaid", payment["question"]).check_returncode()
        wait_for("the clerks", lambda count=count: balance(venue, 11) == 500 * count)
    open_day(venue, "2028-03-15")
    return ["March's coupon is paid twice"] * within(3, lambda: balance(venue, 11) > 1500)


main(scene)
