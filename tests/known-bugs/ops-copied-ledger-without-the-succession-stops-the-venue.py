"""A venue trades and settles again after the steps of starting.md, "When most ledgers' disks are lost".

The surviving ledger was down during an earlier `recover`, so it lacks that succession, which only `recover` posts.
`Signer::objection` and `LedgerCheck::receive` take the venue's own predecessor for a successor. Every sequencer and
archive stops for good with "the venue was recovered", until it is recovered once more.

Promises 8, 13 and 61. CONTROL=1 stops that ledger only after the recovery.
"""

import os
import shutil
import time

from ops import SMALL, main, need


def scenario(venue):
    control = os.environ.get("CONTROL") == "1"
    venue.begin(SMALL)
    need(venue.settles(), "nothing settles")
    keepers, ledgers = venue.named("sequencer", "archive"), venue.named("ledger")
    venue.kill(*(name for name in venue.nodes if name not in ledgers[0 if control else 1 :]))
    for name in keepers:
        shutil.move(venue.data(name), venue.dir / "saved" / name)
    venue.must("recover", "--dir", venue.dir, "--confirm", "--folders", "current")
    if control:
        venue.kill("ledger-0")
        time.sleep(4)
    venue.copy_out()
    for name in keepers:
        shutil.move(venue.dir / "data" / name, venue.data(name))
    venue.kill()
    venue.start(*(name for name in venue.nodes if name != "ledger-0"))
    need(venue.ask("/v1/transactions", 1, venue.payment())[0] == 200 and venue.settles(), "it was not recovered")

    stopped = venue.named("ledger", "poster", "archive")
    venue.kill(*filter(venue.is_up, stopped))
    for name in ledgers[1:]:
        shutil.rmtree(venue.data(name))
        shutil.copytree(venue.data("ledger-0") / "disk", venue.data(name) / "disk")
    venue.start(*stopped)
    time.sleep(60)
    status, answer = venue.ask("/v1/transactions", 1, venue.payment(), seconds=15)
    if status != 200:
        return [f"a payment gets {answer}, and sequencer-0 says {venue.health('sequencer-0')}"]
    return [] if venue.settles() else ["nothing becomes final"]


main(scenario)
