"""A healthy referee decides every challenge, also after the ledgers have gone on from a survivor that lacked some
notes.

Promise 245. The referee is paused while the ledgers go on from a survivor that lacks one challenge and its verdict, and
until they have made up their revisions. It then never reads the next challenge, which has a lost note's number. The
manual has the referees restarted for this, which CONTROL=1 does.
"""

import base64
import signal
import time

from hosts import main
from launcher import call, require, wait_for, within
from scene import CONTROL


def head(venue):
    return wait_for("a ledger", lambda: (answer := call(venue.ledgers[0], "/v1/head"))[0] == 200 and answer[1]["head"])


def is_decided(venue, batch, seconds):
    notes = int(head(venue)["notes"])
    body = base64.b64encode(b'{"challenge":%d}' % batch).decode()
    require(call(venue.ledgers[0], "/v1/notes", body={"body": body})[0] == 200, "the challenge was refused")
    return within(seconds, lambda: int(head(venue)["notes"]) >= notes + 2)


def scenario(venue):
    venue.begin_alone(None, "--set=ledger.rewrite_one_in=0", slot_ms=300)
    venue.fund()
    venue.pay_for(2)
    venue.wait_settled("final", "checked")
    time.sleep(2)
    venue.kill("ledger-2")
    require(is_decided(venue, 1, 20), "the first challenge is not decided")
    time.sleep(2)

    venue.signal("referee-0", signal.SIGSTOP)
    revision = int(head(venue)["revision"])
    venue.kill(*venue.named("ledger", "poster", "archive"))
    venue.go_on_from("ledger-2")
    venue.run_alone(*venue.named("archive", "ledger", "poster"))
    time.sleep(4)
    venue.succeed("resume", "--dir", venue.dir, "--confirm", "--accept-lost-ledger-entries")
    wait_for("the revisions", lambda: int(head(venue)["revision"]) > revision + 20)
    venue.signal("referee-0", signal.SIGCONT)
    if CONTROL:
        venue.kill("referee-0")
        venue.run_alone("referee-0")
    time.sleep(2)
    venue.wait_healthy()
    if not is_decided(venue, 2, 30):
        return f"no verdict after 100 slots, and the referee's health is {venue.health('referee-0')}"


main(scenario)
