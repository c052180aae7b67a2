"""One ledger that comes back with an old disk takes back no final entry, though a `resume` once left another out.

A `resume` has A and C go on while B hangs. Later C stops, B wakes, and A starts on a copy from before that `resume`.
Both have the old roster, which excuses C, so they elect a leader. No command runs, so nothing reads the record.

Promises 6 and 49. CONTROL=1 leaves A its disk.
"""

import shutil
import signal
import time

from log_scenes import Trickle, call, holds_within, machines, main, need, wait_for


def final_height(venue, name):
    status, body = call(venue.nodes[name]["url"], "/v1/head")
    return body["head"]["finalized"]["height"] if status == 200 else 0


def scenario(venue, is_control):
    def resume():
        done = venue.run("resume", "--dir", venue.dir, "--confirm")
        return done.stdout + done.stderr

    venue.begin(machines(), "--slot-ms=300")
    a, b, c = venue.named("ledger")
    wait_for("a final entry", lambda: final_height(venue, a))
    venue.kill([c])
    wait_for("the excuse", lambda: all(venue.metric(it, "log_excused_voters") for it in (a, b)), 20)
    time.sleep(1)
    shutil.copytree(venue.data(a), venue.work / "old")
    venue.signal([b], signal.SIGSTOP)
    venue.start([c])
    time.sleep(3)
    need("They have resumed" in resume(), "the first resume failed")
    with Trickle(venue):
        wait_for("final entries", lambda: final_height(venue, a) >= 8, 30)
    height = wait_for("a head", lambda: final_height(venue, a))

    venue.kill([a, c, *venue.named("poster")])
    if not is_control:
        shutil.rmtree(venue.data(a))
        shutil.copytree(venue.work / "old", venue.data(a))
    venue.signal([b], signal.SIGCONT)
    venue.start([a])
    time.sleep(4)
    after = holds_within(5, lambda: final_height(venue, a))
    return 0 < after < height and f"the final height went from {height} back to {after}"


main(scenario)
