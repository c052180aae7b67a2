"""Mirrors, reads of past moments and corrections, under load."""

import base64
import json
import random
import time
from datetime import date, timedelta

from brokers import ACCOUNTS, BROKERS, Brokers, code_of, new_id
from fault_scenarios import deal_a_fault
from hostile_scenarios import ask_an_auditor, ask_the_ledger, final_height, post_as_the_venue
from operator_steps import begin, recover
from venue import PRUNING, Venue, require, wait_for
from verdict import Model, judge


def read_a_moment(venue: Venue, brokers: Brokers, days: list[date], lists: list) -> None:
    """Each page may come from another gateway."""
    broker, floor = random.choice([0, *BROKERS]), brokers.highest()
    path = random.choice(["/v1/positions", "/v1/assets/1/holders"]) + f"?limit={random.choice([3, 7, 100])}"
    moment = random.choice([{}, {"at": random.randint(6, floor)}, {"at": floor}, {"date": random.choice(days)}])
    pages, query = [], "".join(f"&{name}={value}" for name, value in moment.items())
    while not brokers.stopping.is_set():
        status, page = venue.ask(random.choice(venue.gateways), path + query, venue.keys[str(broker)])
        if status != 200:
            require(status == 0 or code_of(page) in ("unavailable", "overloaded"), f"{path}{query} gave {page}")
            if not pages or brokers.stopping.wait(0.1):
                return
            continue
        pages.append(page)
        if not page.get("next"):
            return lists.append((broker, moment, floor, pages))
        query = f"&after={page['next']}"


def check_moments(venue: Venue, log: list[dict], lists: list) -> None:
    model = Model(log)
    dates = [(entry["tx"]["date"], int(entry["seq"])) for entry in log if entry["tx"]["op"] == "set_date"]
    for broker, moment, floor, pages in lists:
        at = int(pages[0]["at"])
        if "date" in moment:
            is_right = at == next((seq - 1 for day, seq in dates if day > str(moment["date"])), None)
        else:
            is_right = at == moment["at"] if moment else floor <= at <= len(log)
        require(is_right and all(int(page["at"]) == at for page in pages), f"{moment} after {floor} gave {pages}")
        shown = [(row["account"], int(row["amount"])) for page in pages for row in page["positions"]]
        true = [(account, model.balance(account, at)) for account in ACCOUNTS if broker in (0, account // 10)]
        require(shown == [row for row in true if row[1]], f"broker {broker} at {at} was shown {shown}, not {true}")
        venue.deeds[f"lists by {next(iter(moment), 'default')}"] += 1
    require(all(venue.deeds[f"lists by {way}"] for way in ("at", "date", "default")), f"too few lists: {venue.deeds}")


def moments_through_faults(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    def move_the_date() -> None:
        days.append(days[-1] + timedelta(1))
        body = {"id": new_id(), "txs": [{"op": "set_date", "date": str(days[-1])}]}
        venue.ask(random.choice(venue.gateways), "/v1/transactions", venue.keys["0"], body)
        brokers.stopping.wait(2)

    days, lists = [date(2027, 1, 1)], []
    begin(venue, brokers, PRUNING)
    brokers.start(senders=8)
    move_the_date()
    brokers.also(move_the_date, *[lambda: read_a_moment(venue, brokers, days[1:], lists)] * 3)
    for _ in range(14):
        deal_a_fault(venue, brokers, chance)
    check_moments(venue, judge(venue, brokers), lists)


def mirrors_through_faults(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """No body is published. In the end the mirrors alone have the last of what was final."""
    venue.up_flags = ["--mirrors", 3, "--publish", "never"]
    begin(venue, brokers, PRUNING)
    mirrors, key = venue.named("mirror"), venue.get("/v1/keys", body={"auditor": True})[1]["key"]
    sources = [f"--bodies={venue.nodes[name]['url']}" for name in mirrors]
    brokers.start(senders=8)
    for _ in range(8):
        venue.kill(*(victims := chance.sample(mirrors, chance.randint(1, 3))))
        venue.empty(*victims[: chance.randint(0, 1)])
        deal_a_fault(venue, brokers, chance)
    venue.kill(mirrors[0])
    venue.wait_settled("final")
    venue.kill(mirrors[1])
    held = venue.stage("sequenced")
    brokers.wait_for_more(4000)
    venue.wait_settled("anchored")
    require(venue.stage("certified") <= held, "one mirror alone has certified a batch")
    venue.start()
    venue.audit_flags = ["--key", key, *sources]
    judge(venue, brokers)
    require(ask_an_auditor(venue, "audit").returncode == 2, "an audit without the bodies gave a verdict")
    for source in sources:
        require(ask_an_auditor(venue, "audit", "--key", key, source).returncode == 0, f"{source} lacks a body")
    venue.stop()
    venue.copy("old")
    venue.up()
    brokers.trade(4000)
    last = venue.wait_settled()
    venue.stop()
    venue.put_back("old", "store")
    venue.empty(*venue.named("sequencer", "archive"), chance.choice(mirrors))
    anonymous = recover(venue, brokers, last, "--take-over")
    venue.audit_flags = ["--key", venue.get("/v1/keys", body={"auditor": True})[1]["key"], *sources]
    judge(venue, brokers, anonymous)


def forge_the_newest_entry(venue: Venue, part: str) -> None:
    """Takes back an entry that is not final, and posts it again with one bit changed, under the venue's key."""

    def catch_an_entry() -> tuple[bytearray, int] | None:
        venue.start()
        time.sleep(random.uniform(1, 3))
        venue.kill(*venue.named("poster"))
        wait_for("the ledger's queue", lambda: not ask_the_ledger(venue, "/v1/head")["head"]["pending"])
        newest = int(venue.get("/v1/status")[1]["batch"]["number"])
        roots = [venue.get(f"/v1/batches/{number}")[1]["root"] for number in range(max(1, newest - 30), newest + 1)]
        for entry in ask_the_ledger(venue, f"/v1/entries?from={final_height(venue) + 1}")["reply"]["entries"][-1:]:
            payload = bytearray(base64.b64decode(entry["payload"]))
            if (place := max(payload.find(bytes.fromhex(root)) for root in roots)) > 0:
                return payload, place

    payload, place_of_root = wait_for("an entry with a header", catch_an_entry)
    payload[place_of_root if part == "root" else -9] ^= 1
    token = json.loads((venue.dir / "plan.json").read_text())["secrets"]["ledger_token"]
    ask_the_ledger(venue, "/v1/rewrite", token, {"depth": 1, "replace": False})
    post_as_the_venue(venue, [bytes(payload)], corrections=venue.deeds["forgery"])
    venue.note(f"a false {part} is final", "forgery")
    venue.start()


def corrected_under_load(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """Twice the referee must halt the venue unasked, and `recover --correct` lift that, though it is interrupted."""
    venue.slot_ms, venue.up_flags = 1500, ["--set=ledger.rewrite_one_in=0"]
    begin(venue, brokers, PRUNING)
    keys, flags = venue.keys, ["--correct", "--folders", "current", "--confirm", "--json"]
    for part in chance.sample(["root", "body"], 2):
        brokers.start()
        deal_a_fault(venue, brokers, chance)
        upheld = venue.metric("referee-0", "challenges_upheld_total")
        forge_the_newest_entry(venue, part)
        wait_for("a verdict", lambda before=upheld: venue.metric("referee-0", "challenges_upheld_total") > before)
        require(ask_an_auditor(venue, "audit").returncode == 1, f"a false {part} passed the audit")
        wait_for("the halt", lambda: brokers.probe(2) == 0)
        venue.stop()
        brokers.stop()
        interrupted = venue.spawn([venue.program, "recover", "--dir", venue.dir, *flags])
        time.sleep(chance.uniform(0, 0.5))
        interrupted.kill()
        if interrupted.wait() != 0:
            done = venue.operate("recover", *flags)
            require(done.returncode == 0, f"the correction failed: {done.stdout[-600:]}{done.stderr}")
        venue.up()
        require(venue.keys == keys, "no result has changed, yet the keys have")
        for request in brokers.requests:  # `judge` takes `halted` for a false answer, and here it was a true refusal.
            request.copies[:] = [copy for copy in request.copies if code_of(copy.body) != "halted"]
        judge(venue, brokers)
    corrections = json.loads(ask_an_auditor(venue, "audit", "--json").stdout)["corrections"]
    require([it["judgement"] for it in corrections] == ["founded"] * 2, f"the audit found {corrections}")


SCENARIOS = [moments_through_faults, mirrors_through_faults, corrected_under_load]
