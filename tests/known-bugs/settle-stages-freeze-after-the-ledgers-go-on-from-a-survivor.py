"""After the manual's steps for the loss of most ledgers' disks, the gateways tell truly how far settlement has come.

Promises 8 and 49. The survivor has been down for 60 s. The operator follows "When most ledgers' disks are lost" in
docs/operators/starting.md, which restarts every role but the gateways. Those keep the lost ledger's stages: at first
they call transactions `final` that the ledger lacks, and then `anchored`, `published` and `final` stand still for about
as long as the survivor had been down, while the ledger has it all and every node is healthy. CONTROL=1 restarts the
gateways too.
"""

import json
import time

from hosts import main
from launcher import require, wait_for, within
from scene import CONTROL


def on_the_ledger(venue):
    report = json.loads(venue.run("audit", "--ledger", ",".join(venue.ledgers), "--json").stdout or "{}")
    return report.get("transactions", 0)


def scenario(venue):
    venue.begin_alone(None, "--set=ledger.rewrite_one_in=0", slot_ms=300)
    venue.fund()
    venue.wait_settled()
    venue.kill("ledger-2")
    venue.pay_for(60)
    was_final = venue.wait_settled("final")

    venue.kill(*venue.named("ledger", "poster", "archive"))
    venue.go_on_from("ledger-2")
    venue.run_alone(*venue.named("archive", "ledger"))
    time.sleep(4)
    venue.succeed("resume", "--dir", venue.dir, "--confirm", "--accept-lost-ledger-entries")
    venue.run_alone(*venue.named("poster"))
    for name in venue.named("sequencer", "referee", *["gateway"] * CONTROL):
        venue.kill(name)
        venue.run_alone(name)
        venue.wait_healthy(name)

    venue.pay_for(1)
    last = venue.stage("sequenced")
    require(last > was_final, "the venue does not trade")
    wait_for("the ledger to have it all", lambda: on_the_ledger(venue) >= last)
    venue.wait_healthy()
    if not within(30, lambda: venue.stage("final") >= last):
        stage = venue.get(f"/v1/transactions/{last}")["stage"]
        return (
            f"100 slots after the ledger had transaction {last}, its stage is "
            f"`{stage}`, and `final` is {venue.stage('final')}"
        )


main(scenario)
