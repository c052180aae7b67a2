"""Sequencers and ledgers are lost for good, added and removed."""

import time

import runbook_scenarios as runbook
from operator_steps import begin, leader
from venue import require, wait_for
from verdict import judge


def restarts_with_one_gone_for_good(venue, brokers, chance):
    """Once a sequencer and a ledger are excused, the others restart, singly and together, with no operator."""
    begin(venue, brokers)
    brokers.start()
    gone = [leader(venue), chance.choice(venue.named("ledger"))]
    venue.kill(*gone)
    rest = [name for name in venue.nodes if name not in gone]
    voters = [name for name in venue.named("sequencer", "ledger") if name in rest]
    wait_for("both to be excused", lambda: all(venue.metric(name, "log_excused_voters") for name in voters), 10)
    for victims in [*([name] for name in voters), voters, rest]:
        venue.kill(*victims)
        time.sleep(chance.uniform(0, 3))
        venue.start(*victims)
        brokers.wait_for_more(500)
        venue.wait_settled("final")
    venue.start()
    judge(venue, brokers)


def resized_amid_faults(venue, brokers, chance):
    """Three sequencers and ledgers become five and then three, under load, and the leader dies at each step."""

    def wait_for_voters(count):
        time.sleep(chance.uniform(0, 1.5))
        venue.kill(victim := leader(venue))
        venue.start(victim)
        names = [name for name in venue.named("sequencer", "ledger") if name not in leavers]
        wait_for(f"{count} voters", lambda: all(venue.metric(name, "log_voters") == count for name in names))

    runbook.begin(venue, brokers)
    founders, leavers = list(venue.nodes), {}
    more = "127.0.8.5 sequencer ledger site=south\n127.0.8.6 sequencer ledger site=isles\n"
    require(runbook.init(venue, runbook.SITES + more).returncode == 0, "init refused more sequencers and ledgers")
    venue.start()
    wait_for_voters(5)
    venue.wait_healthy()
    venue.kill("sequencer-0", "sequencer-1", "ledger-0", "ledger-1")
    brokers.wait_for_more()
    venue.wait_settled("final")
    venue.start()
    venue.wait_healthy()

    leavers = {name: node for name, node in venue.nodes.items() if name not in founders}
    require(runbook.init(venue).returncode == 0, "init refused fewer sequencers and ledgers")
    venue.nodes |= leavers
    wait_for_voters(3)
    wait_for("them to say that they have left", lambda: all("left" in str(venue.health(name)) for name in leavers))
    venue.kill(*leavers)
    require(runbook.init(venue).returncode == 0, "the last init failed")
    judge(venue, brokers)
    runbook.prove_the_backup(venue, brokers)


SCENARIOS = [restarts_with_one_gone_for_good, resized_amid_faults]
