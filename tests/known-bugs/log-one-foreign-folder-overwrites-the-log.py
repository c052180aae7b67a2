"""One sequencer that is given a folder of another history takes the lead, and wipes the true log from the other two.

A copy of the venue's folder is run for a rehearsal, with trading and restarts, and prunes its log as usual. Later one
sequencer of the true venue is restored from that copy by mistake. Logs are compared only where both still have entries,
so it is no stranger. Its log seems the more up to date, and its peers give theirs up for it.

Promises 58 and 56. In a correct system the other two serve on, at the latest once that folder is emptied, as
docs/operators/starting.md says. CONTROL=1 does not run the copy, which is then merely old.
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

    def replace_folder(source):
        venue.kill(["sequencer-2"])
        shutil.rmtree(venue.data("sequencer-2"))
        if source:
            shutil.copytree(source, venue.data("sequencer-2"))
        venue.start(["sequencer-2"])

    venue.begin(machines(), *HASTE)
    venue.stop()
    for part in PARTS:
        shutil.copytree(venue.work / part, venue.work / f"copy-{part}")
    if is_control:
        venue.start(venue.nodes)
    else:
        switch("true", "copy")
        with Trickle(venue, pause=0):
            wait_for("the copy to prune", lambda: venue.metric("sequencer-2", "log_pruned_index") > 300, 90)
        for _ in range(4):
            venue.restart([venue.leader()])
            venue.wait_healthy()
        switch("copy", "true")
    venue.wait_healthy()
    need(all(venue.pay(new_id(), 7)[0] == 200 for _ in range(20)), "a payment failed")

    replace_folder(venue.work / "copy-data" / "sequencer-2")
    time.sleep(5)
    print("beside that folder, the venue serves:", venue.serves_within(5))
    replace_folder(None)
    if not venue.serves_within(20):
        venue.restart(venue.nodes)
        if not venue.serves_within(20):
            return f"no service once that folder is emptied, nor after a restart: {venue.health('sequencer-0')}"
        return "no service until every node was restarted"


main(scenario)
