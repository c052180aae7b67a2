"""On a shared folder without hard links, as many SMB and FUSE mounts are, the rehearsal passes and the recovery
cannot be done.

The venue accepts the store, trades, says `backed_up`, and every node is healthy, though no table is ever stored. No
document asks for hard links. After the loss of the disks `recover` exits with 0, and `recover --confirm` fails each
time with "run it again".

Promises 63, 64 and 66. A correct system works on such a folder, or refuses it at the start. CONTROL=1 has hard
links. Needs `cc`.
"""

import os
import subprocess

from outside_scenes import CONTROL, main, need, new_id, within
from store import SET_UP

NO_LINKS = b"#include <errno.h>\nint linkat() { errno = EPERM; return -1; }"


def scenario(venue):
    if not CONTROL:
        shim = venue.work / "no-links.so"
        need(
            subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=NO_LINKS).returncode == 0,
            "cc failed",
        )
        os.environ["LD_PRELOAD"] = str(shim)
    if not venue.try_up():
        need(not CONTROL and "link" in (venue.work / "stderr.txt").read_text(), "up failed")
        return []
    need(venue.ask("/v1/transactions", 0, {"id": new_id(), "txs": SET_UP})[0] == 200, "the first request failed")
    venue.pay()
    last = venue.settle("backed_up", "final")
    is_stored = within(10, lambda: venue.stage("stored") >= last)
    unhealthy = [name for name in venue.nodes if venue.health(name)[0] != 200]
    wrong = [] if is_stored else [f"nothing is stored, and the unhealthy nodes are {unhealthy}"]

    venue.stop()
    venue.empty(*venue.named("sequencer", "archive"))
    rehearsal = venue.recover()[0]
    status, _, errors = venue.recover("--confirm")
    if status != 0:
        status, _, errors = venue.recover("--confirm")
    return wrong + [f"the rehearsal exited with {rehearsal}, and the second recovery with {status}: {errors}"] * (
        status != 0
    )


main(scenario)
