"""A recovery from the base ledger alone keeps half of an acknowledged request, which it cuts before a `set_date`.

Each request of the venue's pays from one account, moves the date, and pays the same back. A batch ends before the
`set_date`, and is anchored without the next. Then every disk of the venue is lost, and all history in its store.

Promise 2. A correct system keeps each request whole or not at all. CONTROL=1 puts the `set_date` first in each
request.
"""

import datetime
import shutil
import time

from more_scenes import CONTROL, NO_REWRITES, balance, main, must, transfer


def scenario(venue):
    venue.begin(NO_REWRITES, 600)
    before, day, middles = balance(venue, 11), datetime.date(2027, 1, 4), set()
    for _ in range(5):
        until = time.monotonic() + 2
        while time.monotonic() < until:
            day += datetime.timedelta(1)
            txs = [transfer(700), transfer(700, 11, 10)]
            txs.insert(0 if CONTROL else 1, {"op": "set_date", "date": str(day)})
            middles |= {int(it["seq"]) for it in must(venue, 0, *txs)[:-1]}
            time.sleep(0.01)
        venue.kill(*venue.named("poster"))
        time.sleep(4)
        if venue.stage("anchored") in middles:
            break
        venue.start(*venue.named("poster"))
    venue.stop()
    venue.empty(*venue.named("sequencer", "archive"))
    for folder in venue.store.iterdir():
        if folder.name != "owner":
            shutil.rmtree(folder)

    kept = venue.must_recover()["kept_through"]
    venue.up(NO_REWRITES, 600)
    gain = balance(venue, 11) - before
    return (
        [f"it kept the transactions up to {kept}, the first of a request of three, so account 11 has {gain} too much"]
        if gain
        else []
    )


main(scenario)
