"""`resume` has a filled ledger go on beside one that has run all along, and holds every final entry.

C is excused, and A is replaced by an empty disk, which fills from B. A stops. C returns, and a `resume` has B and C go
on. Then C is lost, and A returns. No ledger with an old log ever ran. But `Resumptions::rules_out` goes by where A was
first filled, so `resume` refuses. It asks for C, or to delete the records, as if final entries were lost.

Promise 62. CONTROL=1 lets A keep its first disk, which holds no more.
"""

import shutil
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
    venue.kill([a])
    if not is_control:
        shutil.rmtree(venue.data(a))
        venue.start([a])
        wait_for("A to fill", lambda: any(venue.data(a).rglob("filled")), 20)
        time.sleep(1)
        venue.kill([a])
    venue.start([c])
    time.sleep(3)
    need("They have resumed" in resume(), "the first resume failed")
    with Trickle(venue):
        wait_for("final entries", lambda: final_height(venue, b) >= 8, 30)
    height = wait_for("a head", lambda: final_height(venue, b))

    venue.kill([c])
    venue.start([a])
    time.sleep(4)
    if "They have resumed" not in (said := resume()):
        return said
    with Trickle(venue):
        return not holds_within(30, lambda: final_height(venue, a) > height) and "nothing settles"


main(scenario)
