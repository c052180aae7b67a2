"""A sequencer or ledger that has left is taken back and dropped again for as long as it runs, and that fills the disks.

Two of five are taken off the list, as docs/operators/resizing.md says. Until they are stopped, the leader changes the
roster hundreds of times a second. Each change begins a file of 256 KiB on every sequencer, so light trading writes some
50 MB a second, and ends in `storage_full`. The leavers' `/health` also takes back that they "may be stopped".

Promises 83, 257 and 13. In a correct system a replica that has left stays out, and the logs grow as they did before.
CONTROL=1 leaves the list as it is.
"""

import contextlib
import time

from log_scenes import Trickle, machines, main, need, wait_for

FIVE = machines(range(1, 6), range(1, 6))
LEAVERS = ["sequencer-3", "sequencer-4", "ledger-3", "ledger-4"]


def files_of(venue, name):
    sizes = []
    for path in venue.data(name).rglob("*"):
        with contextlib.suppress(OSError):
            sizes.append(path.stat().st_size)
    return sizes


def scenario(venue, is_control):
    def has_left(name):
        return "has left" in str(venue.health(name))

    venue.begin(FIVE)
    venue.init(FIVE if is_control else machines())
    leavers = [] if is_control else LEAVERS
    for name in leavers:
        wait_for(f"{name} to leave", lambda name=name: has_left(name))
    before = {name: files_of(venue, name) for name in ("sequencer-0", "ledger-0")}
    returned, end = set(), time.monotonic() + 4
    with Trickle(venue, pause=0) as trickle:
        while time.monotonic() < end:
            returned.update(name for name in leavers if not has_left(name))
            time.sleep(0.1)
    need(trickle.codes["ok"] > 100, f"too few payments: {trickle.codes}")
    wrong = [f"{name} had left, and then had not" for name in sorted(returned)]
    for name, old in before.items():
        new = files_of(venue, name)
        files, megabytes = len(new) - len(old), (sum(new) - sum(old)) >> 20
        if files > 40 or megabytes > 20:
            wrong.append(f"{trickle.codes['ok']} payments in 4 s gave {name} {files} more files, of {megabytes} MB")
    return wrong


main(scenario)
