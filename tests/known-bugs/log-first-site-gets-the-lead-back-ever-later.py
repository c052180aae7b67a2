"""The lead returns to the first site after 5 s only once. Then it takes 10 s, 20 s, and so on up to 5 minutes, for
good.

The first site's sequencer is restarted three times, and leads soundly for 15 s in between.

Promise 260. A correct system hands the lead back about 5 s after the site is back, each time. 9 s are allowed.
CONTROL=1 restarts it only once.
"""

import time

from log_scenes import holds_within, main, wait_for

SITES = """
127.0.1.1 site=east  sequencer archive ledger gateway resolver poster executor referee
127.0.1.2 site=west  sequencer archive ledger gateway resolver poster executor
127.0.1.3 site=north sequencer archive ledger
"""


def scenario(venue, is_control):
    # With these, a busy machine brings no election of its own.
    venue.begin(SITES, "--set=sequencer.election_ms=500", "--set=sequencer.patience_ms=500")
    wait_for("the first site to lead", lambda: venue.leader() == "sequencer-0")
    waits = []
    for turn in range(1 if is_control else 3):
        time.sleep(15 if turn else 1)
        venue.kill(["sequencer-0"])
        venue.leader()
        venue.start(["sequencer-0"])
        wait_for("its return", lambda: venue.is_healthy("sequencer-0"))
        back = time.monotonic()
        holds_within(40, lambda: venue.leader() == "sequencer-0")
        waits.append(round(time.monotonic() - back, 1))
    print("seconds until the first site led again:", waits)
    if max(waits) > 9:
        return f"the first site had been back for {max(waits)} s before it led"


main(scenario)
