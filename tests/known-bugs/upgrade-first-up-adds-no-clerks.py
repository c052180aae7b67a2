"""The first `up` after `activate 2` starts no clerks, if the venue was stopped within a second of that command.

So at level 2 nothing settles unasked, and `up` does not say so. Promise 265.

A correct system has clerks at the first `up` after an `activate 2` that has succeeded.
"""

import signal
import subprocess
import time

from upgrade_scenes import CONTROL, main, need, wait_for


def up(venue, program):
    (venue.dir / "cluster.json").unlink(missing_ok=True)
    command = [program, "up", "--dir", venue.dir, "--executors", "1"]
    venue.children.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
    wait_for("up", (venue.dir / "cluster.json").exists)
    venue.read_cluster_file()


def down(venue):
    venue.children[-1].send_signal(signal.SIGINT)
    venue.children[-1].wait(30)


def scenario(venue):
    for attempt in range(4):
        venue.dir = venue.work / f"venue-{attempt}"
        up(venue, venue.old)
        down(venue)
        up(venue, venue.new)
        venue.activate()
        time.sleep(5 if CONTROL else 0)
        down(venue)
        up(venue, venue.new)
        need(venue.stage("feature_level") == 2, "the level was lost")
        if not venue.named("clerk"):
            return "the venue is at level 2, and its first `up` since has started no clerk"
        down(venue)


main(scenario)
