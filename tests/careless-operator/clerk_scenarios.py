"""The clerks and `open-day` do the venue's routine work, while they and the other nodes fail."""

import copy
import itertools
import json
import random
import signal
import subprocess
import time

from brokers import Brokers, code_of, new_id
from fault_scenarios import deal_a_fault
from hostile_scenarios import SLEEPER, SLOW, list_a_fund, must_succeed
from level_2_scenarios import VENUE, check_the_book, deal_at_level_2
from operator_steps import begin, leader, lose_every_disk
from venue import PRUNING, Venue, require, wait_for
from verdict import judge

BONDS, BONDS_CASH, ISSUER, FACE = range(100, 130), 4, 2, 1_000_000
INVESTORS = [first + i for first in (1000, 70_000, 4_000_000_000) for i in range(40)]


def list_the_bonds(venue: Venue, months: int) -> None:
    terms = {"kind": "bond", "cash": BONDS_CASH, "issuer": ISSUER, "price": 1_000_000, "coupon_bps": 600}
    terms |= {"frequency": 12, "dated": "2027-01-15", "maturity": f"2027-{1 + months:02}-15"}
    runs = [{"first": first, "count": 40} for first in INVESTORS[::40]]
    must_succeed(venue, 0, [
        {"op": "set_date", "date": "2027-01-15"},
        {"op": "open_accounts", "first": ISSUER, "broker": 5},
        *({"op": "open_accounts", **run, "broker": 6} for run in runs),
        {"op": "list_asset", "asset": BONDS_CASH, "symbol": "USD", "kind": "cash"},
        {"op": "issue", "asset": BONDS_CASH, "first": ISSUER, "amount": 10**12},
        *({"op": "list_asset", "asset": bond, "symbol": f"B{bond}", **terms} for bond in BONDS),
        *({"op": "issue", "asset": bond, **run, "amount": FACE} for bond in BONDS for run in runs),
    ])


def hit_a_clerk(venue: Venue, chance: random.Random) -> None:
    victims = chance.sample(venue.named("clerk"), chance.randint(1, 2))
    if chance.random() < 0.5:
        venue.kill(*victims)
        return venue.start(*victims)
    venue.signal(victims[0], signal.SIGSTOP)
    time.sleep(chance.uniform(0.2, 2))
    venue.signal(victims[0], signal.SIGCONT)


def clerks_through_faults(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """Each month's day is opened by two runs at once, which are killed, and then by as many as it takes."""
    months, cluster = 10, ["--cluster", venue.dir / "cluster.json"]

    def is_paid(month: int) -> bool:
        due = len(BONDS) * (month * FACE // 200 + FACE * (month == months))
        held = [it["balances"] for it in venue.get("/v1/query", body={"accounts": INVESTORS})[1]["accounts"]]
        cash = {int(balances.get(str(BONDS_CASH), 0)) for balances in held}
        require(max(cash) <= due, f"after {month} coupons a holder has {max(cash)}, where {due} is due")
        return cash == {due} and all(len(balances) == 1 + len(BONDS) * (month < months) for balances in held)

    begin(venue, brokers, PRUNING)
    brokers.start()
    deal, told = deal_at_level_2(venue)
    venue.client("activate", 4)
    list_the_bonds(venue, months)
    brokers.also(*[deal] * 6)
    for month in range(1, months + 1):
        words = ["open-day", f"2027-{1 + month:02}-15", "--confirm", *cluster]
        for run in [venue.spawn([venue.program, *words]) for _ in range(2)]:
            time.sleep(chance.uniform(0, 0.04))
            run.kill()
        hit_a_clerk(venue, chance)
        amid = venue.spawn([venue.program, *words])
        deal_a_fault(venue, brokers, chance)
        amid.kill()
        wait_for("the day to open", lambda words=words: venue.run(*words).returncode == 0)
        wait_for(f"coupon {month}", lambda month=month: is_paid(month))
    anonymous = lose_every_disk(venue, brokers)
    brokers.start()
    brokers.also(*[deal] * 6)
    brokers.wait_for_more(4000)
    book = check_the_book(venue, log := judge(venue, brokers, anonymous), told)
    require(is_paid(months), "the holders' cash has changed since the redemption")
    for seller, buyer, ref in book.instructions:
        status, _ = copy.deepcopy(book).settle(VENUE, [{"seller": seller, "buyer": buyer, "ref": ref}])
        require(status != "ok", f"no clerk has settled {seller}/{buyer}/{ref}")
    work = [entry["tx"]["op"] for entry in log if entry.get("stream") == "keelhaul-clerks"]
    require(set(work) == {"settle", "pay_holders"}, f"the clerks made {set(work)}")
    venue.deeds["clerks' transactions"] = len(work)


def buyers_during_a_coupon(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """Neighbours who held none get a bond whose coupon is unpaid. With no executor, resolvers run its rule ahead."""
    venue.up_flags, buyers = ["--clerks", 0], {"first": 5000, "count": 1000}
    begin(venue, brokers, count=100)
    venue.client("activate", 4)
    list_a_fund(venue, SLEEPER)
    list_the_bonds(venue, 2)
    must_succeed(venue, 0, [
        {"op": "open_accounts", **buyers, "broker": 6},
        {"op": "issue", "asset": BONDS_CASH, "first": INVESTORS[0], "amount": FACE},
        {"op": "issue", "asset": BONDS[0], "first": INVESTORS[0], "amount": SLOW * buyers["count"]},
        {"op": "set_rule", "asset": BONDS[0], "rule": 1, "param": 1, "charge_max": 10},
    ])
    venue.client("open-day", "2027-02-15", "--confirm")
    venue.kill(*venue.named("executor"))
    gift = {"op": "transfer", "from": INVESTORS[0], "asset": BONDS[0], "amount": SLOW}
    gifts, size = [{**gift, "to": 5000 + i} for i in range(1000)], 100
    while gifts:
        status, answer = venue.get("/v1/transactions", 6, {"id": new_id(), "txs": gifts[:size]})
        if code_of(answer) == "too_large":
            require(1 < answer["error"]["fits"] < size, f"neighbours cannot share a request: {answer}")
            size = answer["error"]["fits"]
            continue
        require(status == 200 and {it["status"] for it in answer["results"]} == {"ok"}, f"transfers got {answer}")
        del gifts[:size]
    venue.start()
    judge(venue, brokers)


def depository_through_kills(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """Here `bench` is the brokers and `replay` the model, so this is less independent than the rest."""
    venue.up()
    cluster, log, head = venue.dir / "cluster.json", venue.work / "log", venue.work / "head"
    load = ["--workload=depository", "--accounts=100000", "--rate=15000", "--seconds=60", "--cycle-txs=100000"]
    with open(venue.work / "report", "w") as report:
        command = [venue.program, "bench", "--cluster", cluster, *load, "--later-txs=30000", "--check"]
        venue.children.append(bench := subprocess.Popen(command, stdout=report, stderr=report))
    wait_for("a clerk to settle", lambda: any(venue.metric(it, "clerk_settled_total") for it in venue.named("clerk")))
    end = time.monotonic() + 45
    while time.monotonic() < end:
        others = venue.named("resolver", "gateway", "archive", "executor")
        venue.kill(chance.choice([leader(venue), *chance.sample(others, 3)]))
        hit_a_clerk(venue, chance)
        venue.start()
        venue.wait_healthy()
    code, said = bench.wait(240), (venue.work / "report").read_text()
    require(code == 0, f"bench --check gave {code}: {said[-1200:]}")
    venue.wait_settled("stored")
    venue.client("export", "log", log)
    last = venue.deeds["transactions of depository"] = log.read_bytes().count(b"\n")
    for at in (chance.randint(1, last), chance.randint(last // 2, last), last):
        with log.open() as lines:
            head.write_text("".join(itertools.islice(lines, at)))
        venue.run("replay", head, "--balances", true := venue.work / "true")
        venue.client("positions", shown := venue.work / "shown", "--at", at)
        require(shown.read_bytes() == true.read_bytes(), f"the positions at {at} are not those of a replay")
    left = venue.get("/v1/instructions?state=matched")[1]["instructions"]
    for item in left:
        body = {"txs": [{"op": "settle", "items": [{name: item[name] for name in ("seller", "buyer", "ref")}]}]}
        answer = venue.get("/v1/transactions", body=body)[1]
        require(answer["results"][0]["status"] != "ok", f"no clerk had settled {json.dumps(item)}")
    venue.deeds["instructions rightly left"] = len(left)


SCENARIOS = [clerks_through_faults, buyers_during_a_coupon, depository_through_kills]
