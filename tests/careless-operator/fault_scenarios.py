"""Nodes fail under load, and nobody makes a mistake."""

import copy
import itertools
import os
import random
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from brokers import Exchange, new_id
from operator_steps import begin, known_bug, leader, lose_every_disk
from venue import PRUNING, Broken, require, wait_for
from verdict import check_record, judge


def terminate(venue, gateway):
    venue.signal(gateway, signal.SIGTERM)
    wait_for("a gateway to exit on SIGTERM", lambda: not venue.is_up(gateway), 30)


def deal_a_fault(venue, brokers, chance):
    kind = chance.choice(["kill", "kill", "pause", "isolate", "deafen", "terminate", "empty", "role", "power"])
    roles = chance.sample(sorted({node["role"] for node in venue.nodes.values()} - {"sequencer"}), 2)
    victims = [chance.choice([leader(venue), chance.choice(venue.named("sequencer"))])]
    victims += [chance.choice(venue.named(role)) for role in roles]
    if kind in ("kill", "empty"):
        venue.kill(*victims)
        if kind == "empty":
            venue.empty(*victims)
    elif kind == "pause":
        for name in victims:
            venue.signal(name, signal.SIGSTOP)
    elif kind in ("isolate", "deafen"):
        links = [(other, name) for name in victims for other in venue.nodes if other not in victims]
        venue.cut(links + [(b, a) for a, b in links if kind == "isolate"])
    elif kind == "terminate":
        terminate(venue, chance.choice(venue.named("gateway")))
    else:
        venue.kill(*venue.named(chance.choice(["sequencer", "resolver", "archive"])) if kind == "role" else venue.nodes)
    time.sleep(chance.uniform(0.3, 4))
    if kind not in ("role", "power"):
        brokers.wait_for_more(50)  # A majority is left, so the venue must serve.
    if kind in ("isolate", "deafen"):
        venue.cut([])
    for name in victims if kind == "pause" else []:
        venue.signal(name, signal.SIGCONT)
    venue.start()
    venue.wait_healthy()


def storm(venue, brokers, chance, settings=()):
    begin(venue, brokers, settings)
    brokers.start(senders=12)
    for _ in range(20):
        deal_a_fault(venue, brokers, chance)
    judge(venue, brokers)


def storm_with_pruning(venue, brokers, chance):
    chance.random()
    storm(venue, brokers, chance, PRUNING)
    judge(venue, brokers, lose_every_disk(venue, brokers))


def more_streams_than_are_kept(venue, brokers, chance):
    """A broker opens so many streams that the idle ones are left to the store. It takes them up again amid faults."""
    begin(venue, brokers, PRUNING)

    def open_a_stream(name):
        request = brokers.new_request(1, 2, {"stream": f"file-{name}", "first": 1})
        require(brokers.settle(request).status == 200, f"the stream number {name} got {request.copies[-1]}")
        return request

    with ThreadPoolExecutor(24) as threads:
        idle, new_names = list(threads.map(open_a_stream, range(66_000)))[:30_000], itertools.count(66_000)

    def take_one_up():
        first = idle.pop()
        name, way = first.reference["stream"], random.randrange(3)
        if way == 0:
            brokers.send_to_all(first)
        elif way == 1:
            position = venue.get(f"/v1/streams/{name}", 2)[1]
            require(int(position.get("next", 0)) == 2, f"the stream {name} is at 2, not {position}")
        brokers.send_to_all(second := brokers.new_request(2, 2, {"stream": name, "first": 2}))
        for request in (second, first, open_a_stream(next(new_names))):
            require(brokers.settle(request).status == 200, f"{request.reference} got {request.copies[-1]}")

    for faults in (8, 2):
        brokers.start(senders=2)
        brokers.also(*[take_one_up] * 4)
        for _ in range(faults):
            deal_a_fault(venue, brokers, chance)
        anonymous = lose_every_disk(venue, brokers)
    judge(venue, brokers, anonymous)


def says_it_leads(venue, name):
    status, health = venue.health(name)
    return status == 200 and health["leader"]


def stalling_leaders(venue, brokers, chance):
    """Hundreds of short stalls, while messages are late, lost and repeated."""
    begin(venue, brokers)
    for name in venue.named("sequencer", "gateway"):
        faults = "\n[faults]\ndelay_ms = 1\njitter_ms = 5\ndrop_percent = 1\nrepeat_percent = 2\n"
        venue.edit_config(name, lambda text, faults=faults: text + faults)
    brokers.start(senders=12)
    for turn in range(200):
        leaders = [name for name in venue.named("sequencer") if says_it_leads(venue, name)]
        victims = {*leaders[:1], *chance.sample(venue.named("sequencer", "gateway"), chance.randrange(3))}
        for number in (signal.SIGSTOP, signal.SIGCONT):
            for name in victims:
                venue.signal(name, number)
            time.sleep(chance.choice([0.005, 0.02, 0.05, 0.1, 0.3]))
        if turn % 20 == 19:
            venue.kill(*leaders[:1])
            venue.start()
            venue.wait_healthy()
    venue.cut([])
    judge(venue, brokers)


def stalling_leaders_of_five(venue, brokers, chance):
    venue.sequencers = 5
    stalling_leaders(venue, brokers, chance)


def deafened_gateway(venue, brokers, chance):
    """A gateway's requests are sequenced, but it hears nothing for about as long as it lets a broker wait."""
    begin(venue, brokers)
    brokers.start(senders=12)
    for _ in range(8):
        venue.cut([(name, "gateway-1") for name in venue.nodes if name != "gateway-1"])
        time.sleep(chance.uniform(3.5, 4.8))
        venue.cut([])
        venue.wait_healthy()
        brokers.wait_for_more(1000)
    judge(venue, brokers)


def terminated_gateways(venue, brokers, chance):
    begin(venue, brokers)
    brokers.start(senders=12)
    for gateway in venue.named("gateway") * 4:
        brokers.wait_for_more(500)
        terminate(venue, gateway)
        venue.start()
        venue.wait_healthy(gateway)
    brokers.stop()
    endings = Counter(copy.body for request in brokers.requests for copy in request.copies if copy.status == 0)
    venue.note(f"copies without an answer: {endings}")
    # A connection that the gateway had not yet read from may break, but then it had not taken the request.
    for request in brokers.requests:
        answers = request.acknowledgements()
        is_only_replayed = len(answers) == 1 and answers[0].body.get("replayed")
        require(not is_only_replayed, f"a gateway took a request, and ended without answering: {request.copies}")
    judge(venue, brokers)


def without_posters(venue, brokers, chance):
    """While no poster is up, each other role without a disk loses all its nodes, and then all of them do."""
    begin(venue, brokers)
    brokers.start()
    venue.kill(*venue.named("poster"))
    for roles in (["gateway"], ["resolver"], ["executor"], ["gateway", "resolver", "executor"],
                  ["sequencer", "gateway"]):
        venue.kill(*venue.named(*roles))
        venue.start(*venue.named(*roles))
        brokers.wait_for_more(500)
    venue.start()
    judge(venue, brokers)


@known_bug("a majority is up, and nothing is served")
def majority_back_without_the_third(venue, brokers, chance):
    """One sequencer is gone for good, and another restarts."""
    begin(venue, brokers)
    venue.kill("sequencer-0", "sequencer-1")
    venue.start("sequencer-1")
    require(brokers.probe(15) > 0, "a majority is up, and nothing is served")


def final_through_restarts(venue, brokers, chance):
    begin(venue, brokers)
    highest = dict.fromkeys(venue.gateways, 0)

    def watch():
        for url in venue.gateways:
            status, answer = venue.ask(url, "/v1/status", venue.keys["0"])
            if status == 200 and "final" in answer:
                stages = [int(answer[stage]) for stage in ("final", "published", "anchored", "executed", "sequenced")]
                require(stages == sorted(stages), f"the stages, from `final` on, are {stages}")
                require(stages[0] >= highest[url], f"`final` went back from {highest[url]} to {stages[0]} at {url}")
                highest[url] = stages[0]

    brokers.start()
    brokers.also(watch)
    for others in [[], ["poster"], ["ledger"], ["poster", "ledger"], ["poster", "archive"],
                   ["resolver", "sequencer"]] * 2:
        venue.wait_settled("final")
        venue.kill(*venue.named("gateway", *others))
        venue.start(*venue.named("gateway"))
        time.sleep(chance.uniform(0, 2))
        venue.start()
        venue.wait_healthy()
    require(all(highest.values()), "no status had `final`")
    judge(venue, brokers)


def proofs_without_a_majority(venue, brokers, chance):
    """Calls that wait for a majority must not crowd out those that need none."""
    begin(venue, brokers)
    brokers.start()
    brokers.wait_for_more()
    seq, stopped = brokers.highest(), venue.named("sequencer")[:2]
    for name in stopped:
        venue.signal(name, signal.SIGSTOP)
    for url in venue.gateways:
        brokers.also(*[lambda url=url: venue.ask(url, "/v1/proof?account=10&asset=1", venue.keys["1"])] * 12)
    for url in venue.gateways * 40:
        status, answer = venue.ask(url, "/v1/query", venue.keys["1"], {"accounts": [10], "min_seq": seq})
        require(status == 200 and int(answer["seq"]) >= seq, f"a query with min_seq got {answer}")
        time.sleep(0.1)
    for name in stopped:
        venue.signal(name, signal.SIGCONT)
    judge(venue, brokers)


def falsified_record(venue, brokers, chance):
    """The checker's own test: each lie that is put into a true record must be found."""
    begin(venue, brokers)
    log = judge(venue, brokers)

    def acknowledged(record):
        return next(request for request in record.requests if request.acknowledgements())

    def read(record, wanted):
        return next(read.body for kind, _, read in record.reads if kind == wanted and read.status == 200)

    def pay_twice(record, log):
        failed = next(entry for entry in log if entry["tx"]["op"] == "sweep")
        log += [{**failed, "seq": str(len(log) + 1), "time": log[-1]["time"]}]

    def call_a_repeat_malformed(record, log):
        request = next(it for it in record.requests if "id" in it.reference and it.acknowledgements())
        true_id, request.reference = request.reference["id"], {"id": new_id(-3600)}
        for entry in log:
            if entry.get("id") == true_id:
                entry.update(request.reference)
        record.reads = []
        request.copies.append(Exchange(time.monotonic(), time.monotonic(), 400, {"error": {"code": "malformed"}}))

    def call_a_fresh_id_expired(record, log):
        record.new_request().copies.append(Exchange(time.monotonic(), time.monotonic(), 410, expiry.body))

    refusal = Exchange(0, 0, 503, {"error": {"code": "unavailable"}})
    expiry = Exchange(0, 0, 410, {"error": {"code": "expired"}})
    lies = {
        "a lost transaction": lambda record, log: log.pop(),
        "a second payment": pay_twice,
        "another number": lambda record, log: acknowledged(record).copies[0].body["results"][0].update(seq="1"),
        "a wrong result": lambda record, log: log[-1].update(amount="1234567891"),
        "a refusal that was applied": lambda record, log: setattr(acknowledged(record), "copies", [refusal]),
        "an expiry that was applied": lambda record, log: acknowledged(record).copies.append(expiry),
        "a fresh id that expired": call_a_fresh_id_expired,
        "a repeat that was malformed, as its id was ahead": call_a_repeat_malformed,
        "a time that stands still": lambda record, log: [entry.update(time=log[0]["time"]) for entry in log],
        "a stale query": lambda record, log: read(record, "query").update(seq="6"),
        "a false statement": lambda record, log: read(record, "statement").update(closing={"1": "-1"}),
    }
    for name, lie in lies.items():
        record, false_log = copy.copy(brokers), copy.deepcopy(log)
        record.requests, record.reads = copy.deepcopy((brokers.requests, brokers.reads))
        lie(record, false_log)
        try:
            check_record(record, false_log)
        except Broken as found:
            venue.note(f"{name}: {found}")
        else:
            require(False, f"the checker missed {name}")

    # A gateway that is stopped behind the record's back is late, and one that is known to be paused is not.
    for is_known in (False, True):
        send = venue.signal if is_known else lambda name, number: os.kill(venue.pids[name], number)
        send("gateway-0", signal.SIGSTOP)
        threading.Timer(5.5, send, ["gateway-0", signal.SIGCONT]).start()
        venue.ask(venue.gateways[0], "/v1/status", venue.keys["0"])
        require(bool(venue.late_answers) != is_known, f"the checker misjudged a late answer: {venue.late_answers}")
        venue.late_answers.clear()


SCENARIOS = [
    storm, storm_with_pruning, stalling_leaders, stalling_leaders_of_five, deafened_gateway, terminated_gateways,
    without_posters, final_through_restarts, proofs_without_a_majority, majority_back_without_the_third,
    falsified_record, more_streams_than_are_kept,
]
