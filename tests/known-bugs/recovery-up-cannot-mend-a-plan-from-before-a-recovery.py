#!/usr/bin/env python3
"""Under `up` too, what `recover` advises for an older `plan.json` leads to a recovery.

The copy is from before a recovery, and from before `--publish never`, or with WAY=move a move of the store. `up` is
given those options again, as `recover` says. CONTROL=1 takes the copy after the recovery.
"""

import os
import shutil

from launcher import require, wait_for
from scene import CONTROL, Venue, main

IS_MOVE = os.environ.get("WAY") == "move"


def settle_and_stop(venue):
    def is_settled():
        status = venue.get("/v1/status")
        return status.get("final") == status.get("backed_up") == status["sequenced"]

    wait_for("settlement", is_settled)
    venue.parent.terminate()
    venue.parent.wait()
    venue.stop()


def scenario(venue: Venue):
    plan = venue.dir / "plan.json"
    venue.launch("--slot-ms", "600", "--mirrors", "3")
    venue.fund()
    settle_and_stop(venue)
    older = plan.read_bytes()
    venue.succeed("recover", "--dir", venue.dir, "--confirm", "--folders", "current")
    older = plan.read_bytes() if CONTROL else older
    flags = ["--mirrors", "3", "--publish", "never"]
    if IS_MOVE:
        flags = ["--store", f"file://{shutil.copytree(venue.dir / 'store', venue.work / 'second')}", "--move-store"]
    venue.launch(*flags)
    require(venue.serves_within(30), "it does not trade")
    settle_and_stop(venue)

    plan.write_bytes(older)
    recover = ["recover", "--dir", venue.dir, "--confirm", "--folders", "current"]
    if venue.run(*recover).returncode == 0:
        return None
    if venue.try_launch(*flags):
        settle_and_stop(venue)
    said = (venue.work / "stderr.txt").read_text().splitlines()[-1]
    if (done := venue.run(*recover)).returncode:
        return f"up says {said!r}, and recover still says {done.stderr.strip()!r}"
    return None


main(scenario)
