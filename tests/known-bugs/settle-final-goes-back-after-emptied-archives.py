"""What a gateway has called `final` stays so, and `published` goes back only with a rewrite of the ledger.

The store is away for four slots. Then the archives lose their disks, and a gateway restarts with them. They now vouch
only for the final height that the store last recorded. The new gateway shows those lower stages as facts once it has
heard all three (`on_settled` in crates/roles/gateway/src/cluster_view.rs), until they have encoded the segment again.
Without the store's outage `final` holds, but `published` still falls back to it.

Promises 49 and 59. CONTROL=1 keeps the archives' disks.
"""

import shutil
import time

from launcher import wait_for
from scene import CASH, CONTROL, main, transfer


def stages(venue):
    code, status = venue.once("/v1/status")
    return {it: int(status[it]) for it in ("published", "final")} if code == 200 and "final" in status else None


def scenario(venue):
    venue.launch("--slot-ms", 1000, "--set", "ledger.rewrite_one_in=0")
    venue.fund()
    archives, store, away = venue.named("archive"), venue.dir / "store", venue.dir / "away"
    for attempt in range(1, 5):
        for amount in range(50):
            venue.must(1, [transfer(10, 11, CASH, 1 + amount * it) for it in range(500)])
            time.sleep(0.1)
        store.rename(away)
        time.sleep(4)
        before = wait_for("the stages", lambda: stages(venue))
        venue.kill(*archives, "gateway-0")
        for name in [] if CONTROL else archives:
            shutil.rmtree(venue.data(name))
        away.rename(store)
        venue.start(*archives, "gateway-0")
        after = wait_for("the stages", lambda: stages(venue), period=0.005)
        if any(after[it] < before[it] for it in before):
            return f"at attempt {attempt}, gateway-0 went from {before} to {after}"
        venue.wait_healthy()


main(scenario)
