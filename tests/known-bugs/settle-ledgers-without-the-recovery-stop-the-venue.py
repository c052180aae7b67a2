"""Ledgers that lack the last recovery settle nothing, but the venue trades on.

Promise 80. One ledger has been down since before a recovery, and the other two lose their disks. The operator follows
"When most ledgers' disks are lost" in docs/operators/starting.md. If the archives come up more than 2 s after the
ledgers, every sequencer takes the old ledger's generation for its successor, and stops for good. CONTROL=1 starts the
archives first.
"""

import time

from hosts import main
from launcher import require
from scene import CONTROL


def scenario(venue):
    venue.begin_alone()
    venue.fund()
    venue.wait_settled()
    venue.kill("ledger-2")
    time.sleep(3)
    others = [name for name in venue.nodes if name not in venue.named("ledger")]
    venue.kill(*others)
    venue.bring_folders()
    venue.succeed("recover", "--dir", venue.dir, "--confirm", "--folders", "current")
    venue.hand_out()
    venue.run_alone(*others)
    require(venue.serves_within(60), "the recovered venue does not trade")
    venue.wait_settled()

    venue.kill(*venue.named("ledger", "poster", "archive"))
    venue.go_on_from("ledger-2")
    for role in ["archive", "ledger"] if CONTROL else ["ledger", "archive"]:
        venue.run_alone(*venue.named(role))
        time.sleep(6)
    venue.run_alone(*venue.named("poster"))
    time.sleep(10)
    if not venue.serves_within(30):
        said = venue.health("sequencer-0")
        for name in venue.named("sequencer", "archive", "gateway"):
            venue.kill(name)
            venue.run_alone(name)
        helps = "helps" if venue.serves_within(30) else "does not help"
        return f"the venue has stopped, and a restart {helps}: {said}"


main(scenario)
