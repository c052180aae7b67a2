"""One machine's folders of another history, a sequencer's and an archive's, still wipe the true log in a cold start.

A copy of the venue is run for a rehearsal, and prunes its log. One machine of the true venue is restored from that
copy by mistake, and the venue restarts, with its store mounted 3 s late. `witnessed` is the furthest of all witnesses,
so the one foreign archive vouches for the foreign log, against two true ones. Both true sequencers give up their logs.

Promises 58, 56 and 1. In a correct system the true logs stay, and the venue serves once that machine is emptied.
CONTROL=1 restores only the sequencer's folder.
"""

import shutil
import time

from log_scenes import Trickle, machines, main, need, new_id, wait_for

# These only make the pruning come within seconds.
HASTE = ["--slot-ms=600", "--set=archive.compaction_bytes=100000", "--set=archive.checkpoint_grace_ms=500"]
PARTS = ("data", "store")


def scenario(venue, is_control):
    def switch(away, back):
        """Only one of the two runs at a time, on the same ports."""
        venue.stop()
        for part in PARTS:
            (venue.work / part).rename(venue.work / f"{away}-{part}")
            (venue.work / f"{back}-{part}").rename(venue.work / part)
        venue.start(venue.nodes)
        venue.wait_healthy()

    def show(when):
        for name in venue.named("sequencer"):
            span = [venue.metric(name, f"log_{end}_index") for end in ("pruned", "last")]
            print(when, name, "has entries", span, venue.health(name))

    venue.begin(machines(), *HASTE)
    venue.stop()
    for part in PARTS:
        shutil.copytree(venue.work / part, venue.work / f"copy-{part}")
    switch("true", "copy")
    with Trickle(venue, pause=0):
        wait_for("the copy to prune", lambda: venue.metric("sequencer-2", "log_pruned_index") > 300, 90)
    for _ in range(4):
        venue.restart([venue.leader()])
        venue.wait_healthy()
    switch("copy", "true")
    need(all(venue.pay(new_id(), 7)[0] == 200 for _ in range(20)), "a payment failed")
    show("before:")

    foreign = ["sequencer-2"] if is_control else ["sequencer-2", "archive-2"]
    venue.stop()
    for name in foreign:
        shutil.rmtree(venue.data(name))
        shutil.copytree(venue.work / "copy-data" / name, venue.data(name))
    store = venue.work / "store"
    store.rename(venue.work / "unmounted")
    store.mkdir(mode=0o700)
    venue.start(venue.nodes)
    time.sleep(3)
    store.rename(venue.work / "mount-point")
    (venue.work / "unmounted").rename(store)
    time.sleep(6)
    show("after:")
    venue.stop()
    for name in foreign:
        shutil.rmtree(venue.data(name))
    venue.start(venue.nodes)
    if not venue.serves_within(15):
        show("emptied:")
        return f"no service once that machine is emptied: {venue.last}"
    return (paid := venue.times_paid(7)) != 20 and f"{paid} of 20 acknowledged payments are left"


main(scenario)
