"""A ledger that has lost an old file of its log starts, and its `/health` is 200. An operator who believes it loses
final entries for good.

One of three ledgers is gone and excused. The second restarts without one old file, which the next file's name
shows. It says 200, so the operator replaces the third's disk, which had the only other copy. The loss is noticed
only when the scrub gets there, at 2 s for each 4 MiB.

Promises 57 and 17. A correct ledger is healthy only once it has that file again. CONTROL=1 loses no file.
"""

import time
from pathlib import Path

from more_scenes import CONTROL, NO_REWRITES, audit, fill_entries, finalized, main, need, wait_for, wait_healthy, within


def scenario(venue):
    venue.begin(NO_REWRITES, 100)
    fill_entries(venue, 110)
    venue.settle("final")
    top = finalized(venue)["height"]
    damaged, replaced, gone = venue.named("ledger")
    venue.kill(gone)
    venue.empty(gone)
    wait_for("it to be excused", lambda: venue.metric(replaced, "log_excused_voters"))
    time.sleep(1)

    venue.kill(damaged)
    full_files = sorted(
        it for it in Path(venue.nodes[damaged]["data_dir"]).rglob("log-*") if it.stat().st_size > 4 << 20
    )
    need(len(full_files) >= 5, "the log has too few files")
    if not CONTROL:
        full_files[-2].unlink()
    venue.start(damaged)
    wait_healthy(venue, damaged, replaced)
    time.sleep(2)
    wait_healthy(venue, damaged, replaced)
    lacks_file = not full_files[-2].exists()

    venue.kill(replaced)
    venue.empty(replaced)
    venue.start(replaced)
    if within(45, lambda: venue.health(damaged)[0] == venue.health(replaced)[0] == 200) and audit(venue)[0] == 0:
        return []
    health = {name: venue.health(name)[1] for name in (damaged, replaced)}
    need(lacks_file, f"the ledgers did not come back: {health}")
    return [
        f"{damaged} was healthy without a file, which no disk has now; "
        f"the ledger, with {top} final entries, has stopped: {health}"
    ]


main(scenario)
