"""A gateway sleeps through much, and wakes with a receipt for an entry that is long pruned."""

import random
import shutil
import signal
import time

import runbook_scenarios as runbook
from brokers import Brokers
from epoch_scenarios import resume_until_at_work
from operator_steps import must_take_nothing
from venue import PRUNING, Venue, require, wait_for
from verdict import judge

SLEEPER = "gateway-1"


def put_to_sleep(venue: Venue) -> float:
    """The brokers use the other gateway meanwhile. Returns an index that none of its receipts is past."""
    venue.gateways = venue.gateways[:1]
    time.sleep(1)
    venue.signal(SLEEPER, signal.SIGSTOP)
    return max(venue.metric(name, "log_last_index") for name in venue.named("sequencer"))


def wake(venue: Venue) -> None:
    venue.signal(SLEEPER, signal.SIGCONT)
    venue.gateways = [*venue.gateways, venue.nodes[SLEEPER]["url"]]


def replace_disks_in_haste(venue: Venue, chance: random.Random, index: float) -> None:
    """Each goes as soon as the one before is healthy."""
    sequencers = venue.named("sequencer")
    wait_for("pruning", lambda: all(venue.metric(name, "log_pruned_index") > index for name in sequencers))
    for name in chance.sample(sequencers, 3) * 3:
        venue.kill(name)
        venue.empty(name)
        venue.start(name)
        wait_for(f"{name} to be healthy", lambda name=name: venue.health(name)[0] == 200, period=0.01)


def require_a_receipt_was_judged(venue: Venue) -> None:
    def doubts() -> int:
        return sum(venue.log_file(it).read_text().count("cannot check a receipt") for it in venue.named("sequencer"))

    before = doubts()
    time.sleep(12)
    require(doubts() == before, "the sequencers cannot judge an honest receipt")


def late_gateway_after_resume(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    runbook.begin(venue, brokers, PRUNING)
    index = put_to_sleep(venue)
    venue.kill(*venue.named("sequencer"))
    venue.start(*chance.sample(venue.named("sequencer"), 2))
    resume_until_at_work(venue)
    brokers.wait_for_more(300)
    venue.start()
    replace_disks_in_haste(venue, chance, index)
    wake(venue)
    venue.wait_healthy()
    require_a_receipt_was_judged(venue)
    judge(venue, brokers)


def late_gateway_after_a_fork(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """Only the gateway remembers what followed the copies, and it must stop the venue."""
    runbook.begin(venue, brokers, PRUNING)
    brokers.stop()
    venue.wait_settled()
    venue.stop()
    others = [name for name in venue.nodes if name != SLEEPER]
    folders = {venue.work / "old" / name: venue.data(name) for name in others} | {venue.work / "old/store": venue.store}
    for copy, folder in folders.items():
        shutil.copytree(folder, copy)
    venue.start()
    venue.wait_healthy()
    brokers.trade(300)
    index = put_to_sleep(venue)
    venue.kill(*others)
    for copy, folder in folders.items():
        shutil.rmtree(folder)
        shutil.copytree(copy, folder)
    venue.start()
    brokers.start()
    replace_disks_in_haste(venue, chance, index)
    brokers.stop()
    wake(venue)
    wait_for("a stop", lambda: any("another history" in str(venue.health(it)) for it in venue.named("sequencer")), 20)
    time.sleep(2)
    must_take_nothing(venue, brokers, "a gateway remembers another history")


def late_gateway_after_recover(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """It must neither stop the new generation nor answer from the old one."""
    runbook.begin(venue, brokers, PRUNING)
    put_to_sleep(venue)
    brokers.stop()
    last = venue.wait_settled()
    runbook.recover(venue, brokers, last, overlooked=[SLEEPER])
    brokers.start()
    brokers.wait_for_more(500)
    wake(venue)
    brokers.wait_for_more(1000)
    venue.kill(SLEEPER)
    venue.start()
    judge(venue, brokers)


SCENARIOS = [late_gateway_after_resume, late_gateway_after_a_fork, late_gateway_after_recover]
