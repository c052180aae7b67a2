"""Plain `audit` says `ok`, and exits with 0, for a venue that the referee has halted for a false root, if there was
a backlog.

A bit of a balance flips in a resolver's memory. The wrong batch's header is final, and so is the referee's verdict
on the notice board. The halt stops the posters, so that batch's body never comes. The audit checks the earlier
ones, and does not mention the verdict. After 12 slots it warns that bodies may be withheld, and still passes.

Promise 17, and step 1 of docs/operators/correcting.md. A correct audit exits with 1 or 2. CONTROL=1 leaves the
backlog out.
"""

import time

from more_scenes import (
    CONTROL,
    NO_REWRITES,
    audit,
    fill_entries,
    main,
    must,
    need,
    notes,
    transfer,
    wait_halted,
    with_bad_memory,
)

EXTRA = 7_340_031_911


def scenario(venue):
    venue.begin(NO_REWRITES, 500)
    flip = with_bad_memory(venue, 1_000_000_000 + EXTRA, 36)
    must(venue, 0, {"op": "issue", "asset": 1, "first": 10, "amount": EXTRA})
    venue.settle("final")
    flip()
    if not CONTROL:
        fill_entries(venue, 40)
    must(venue, 1, transfer(1))
    batch = wait_halted(venue)
    verdicts = need([body for author, body in notes(venue) if author == "referee"], "the board has no verdict")
    time.sleep(30)  # By now all of the backlog could have been published.
    status, findings, remarks = audit(venue)
    print(verdicts, findings, remarks, sep="\n")
    if status == 0:
        return [
            f"the venue is halted for batch {batch}, and audit exits with 0 "
            f"and `ok`: {findings['ok']}, after {findings['batches']} batches"
        ]
    return []


main(scenario)
