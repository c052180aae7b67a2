"""After a stop of over two minutes, the venue never comes back by itself if each call to its store takes 0.8 s.

The store works, its clock is right, and the archives use it. But a reading of that clock counts only if four calls
in a row took under 3 s, though only one of them matters.

Promise 55, docs/operators/clocks.md, and docs/brokers/history.md, by which transactions are "as usual" beside a
slow store. A correct system serves again. CONTROL=1 has calls of 0.5 s.
"""

import time

from outside_scenes import CONTROL, Bucket, main, pay_once, within


def scenario(venue):
    bucket = Bucket(venue)
    venue.begin(slot_ms=12_000)
    venue.settle("backed_up")
    venue.kill(*venue.nodes)
    bucket.before = lambda *_: time.sleep(0.5 if CONTROL else 0.8)
    time.sleep(122)
    venue.start(*venue.nodes)
    if within(40, lambda: pay_once(venue) == "ok"):
        return []
    return [f"40 s after the start, a payment gets {venue.last_answer}"]


main(scenario)
