"""A running sequencer never notices that `head-0` and `head-1` were replaced, and deletes its log at the next start.

Each is replaced by an equal copy, as a tool that rewrites files by a rename does. The scrub looks only whether they
are missing, so all later saves go to the unlinked files, and the nodes stay healthy. Once the log has been pruned, a
start finds its first files gone, and deletes the others too. The fix's journal says that replaced metadata is mended.

Promises 55 and 57. A correct system comes back with every payment. CONTROL=1 deletes the files, which is mended.
"""

import shutil
import time

from log_scenes import Trickle, machines, main, need, new_id, wait_for
from store import PRUNING


def scenario(venue, is_control):
    venue.begin(machines(), "--slot-ms=200", *(f"--set={it}" for it in PRUNING))
    sequencers = venue.named("sequencer")

    def files(name):
        return sorted(it.name for it in venue.data(name).rglob("log-*"))

    for path in [path for name in sequencers for path in venue.data(name).rglob("head-?")]:
        if is_control:
            path.unlink()
        else:
            shutil.copy(path, venue.work / "copy").replace(path)
    newest = int(files(sequencers[0])[-1].split("-")[1])
    with Trickle(venue, 0):
        wait_for("pruning", lambda: all(int(files(it)[0].split("-")[4]) > newest for it in sequencers), 40)
    time.sleep(20)
    venue.wait_healthy()
    need(venue.pay(new_id(), 7)[0] == 200, "the payment failed")
    venue.stop()
    venue.start(venue.nodes)
    if not venue.serves_within(15):
        return f"the logs' files are {list(map(files, sequencers))}, and {venue.health(sequencers[0])}"
    return venue.times_paid(7) != 1 and "the payment is lost"


main(scenario)
