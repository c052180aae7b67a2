"""Requests are struck many times a second, while the nodes that must agree on that fail."""

import random
import signal
import time

from brokers import Brokers, Request, code_of, new_id
from hostile_scenarios import FUND, SLEEPER, SLOW, list_a_fund, set_the_rule, units
from operator_steps import begin, leader, recover
from venue import Venue, require
from verdict import judge

DEAR = 10**9
# Every amount is used once, so here any from DEAR on is slow.
RULE = SLEEPER.replace(f"ne (local.get $quantity) (i64.const {SLOW})", f"lt_u (local.get $quantity) (i64.const {DEAR})")


def mixed_request(brokers: Brokers, broker: int, reference: dict | None = None) -> Request:
    """Its payments come first, so a strike must undo what the other brokers are reading."""
    request = brokers.new_request(random.randint(1, 4), broker, reference)
    extra = DEAR if random.random() < 0.3 else 0
    request.txs += [units(extra + next(brokers.amounts), broker) for _ in range(random.randint(1, 12))]
    request.txs.append(brokers.transaction(broker))
    request.cuts = [place for place, tx in enumerate(request.txs) if tx["asset"] == FUND]
    return request


def provoke_strikes(brokers: Brokers) -> None:
    def with_an_id() -> None:
        request = mixed_request(brokers, random.choice([1, 2]))
        under_way.append(request)
        random.choice([brokers.send, brokers.send_to_all])(request)
        while not request.acknowledgements() and random.random() < 0.6:
            brokers.send(request)

    def on_a_stream() -> None:
        name, first = new_id(), 1
        while not brokers.stopping.wait(0.02):
            request = mixed_request(brokers, 2, {"stream": name, "first": first})
            brokers.send(request)
            while request.is_in_doubt() and not brokers.stopping.wait(0.1):
                brokers.send(request)
            # The numbers of a refused request go to other transactions.
            first += len(request.txs) if request.acknowledgements() else 0

    def peek() -> None:
        """What a lookup shows of a request that has no answer yet binds the venue too."""
        for request in under_way[-2:]:
            onlooker.look("request", request, f"/v1/requests/{request.reference['id']}")
            if code_of((read := onlooker.reads.pop())[2].body) != "not_found":
                brokers.reads.append(read)

    under_way, onlooker = [], Brokers(brokers.venue)
    brokers.start()
    brokers.also(*[with_an_id] * 6, on_a_stream, on_a_stream, peek, brokers.read)


def upset_the_agreement(venue: Venue, chance: random.Random) -> None:
    one, other = chance.sample(venue.named("resolver"), 2)
    head, gateway = leader(venue), chance.choice(venue.named("gateway"))
    victims = chance.choice([[one], [one], [head], [one, head], [one, other], [one, gateway]])
    kind = chance.choice(["kill", "pause", "cut"])
    if kind == "kill":
        venue.kill(*victims)
        time.sleep(chance.uniform(0, 1.5))
        venue.start()
    elif kind == "pause":
        for number in [signal.SIGSTOP, signal.SIGCONT] * 2:
            for name in victims:
                venue.signal(name, number)
            time.sleep(chance.choice([0.05, 0.3, 1.3]))
    else:
        alone = [link for name in venue.nodes if name != one for link in ((one, name), (name, one))]
        venue.cut(chance.choice([[(one, other)], [(one, other), (other, one)], [(one, head)], [(head, one)], alone]))
        time.sleep(chance.uniform(1.5, 3))
        venue.cut([])
    venue.wait_healthy()
    time.sleep(chance.uniform(0, 1))


def strikes_through_faults(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """In the end every node dies amid strikes, and `recover` must find the same history in the sequencers' logs."""
    venue.up_flags.append("--set=resolver.strike_after_us=200")
    brokers.marked_assets = {1, FUND}
    begin(venue, brokers, count=100)
    list_a_fund(venue, RULE)
    set_the_rule(venue, 300)
    provoke_strikes(brokers)
    for _ in range(25):
        upset_the_agreement(venue, chance)
        brokers.wait_for_more(50)
        leased = (int(venue.metric(name, "leased_total")) for name in venue.named("resolver"))
        venue.deeds["most leased"] = max(venue.deeds["most leased"], *leased)
    venue.stop()
    brokers.stop()
    logs = [venue.work / "stderr.txt", *venue.dir.glob("logs/resolver-*.log")]
    venue.deeds["strikes logged"] = sum(log.read_text().count("struck requests") for log in logs)
    venue.empty(*venue.named("archive"))
    anonymous = recover(venue, brokers, brokers.highest())
    provoke_strikes(brokers)
    brokers.wait_for_more()
    judge(venue, brokers, anonymous)
    require(venue.deeds["strikes logged"] >= 20, f"too little was struck: {venue.deeds}")


def strikes_on_leases(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """The same, with resolvers that split even this small state, so that a strike undoes what runners have planned."""
    settings = ["cores=4", "sharded_bytes_min=0", "parallel_transactions_min=1"]
    venue.up_flags += [f"--set=resolver.{setting}" for setting in settings]
    strikes_through_faults(venue, brokers, chance)
    require(venue.deeds["most leased"] >= 1000, f"too little was leased: {venue.deeds}")


SCENARIOS = [strikes_through_faults, strikes_on_leases]
