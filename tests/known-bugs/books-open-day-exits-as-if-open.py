"""`open-day` exits with 2, which means "the day is open but a payment is not", when it has done nothing at all.

Promise 233: it exits with 1 if it failed. A date that does not exist, or that lacks a leading zero, gives 2, so a
nightly job that treats 2 as a warning goes on under yesterday's date. CONTROL=1 gives a well-formed date in the
past, which fails with 1.
"""

from books_scenes import CONTROL, begin, command, main


def scenario(venue):
    begin(venue, "2027-02-26")
    dates = ["2027-02-25"] if CONTROL else ["2027-02-29", "2027-3-1"]
    statuses = {date: command(venue, "open-day", date, "--confirm").returncode for date in dates}
    return [f"`open-day {date} --confirm` exits with 2" for date, status in statuses.items() if status == 2]


main(scenario)
