"""Reservations and instructions, through faults and recoveries, against a model of their pages in docs/reference."""

import random
import shutil
from collections import Counter

from brokers import new_id
from fault_scenarios import deal_a_fault
from hostile_scenarios import must_succeed
from operator_steps import begin, lose_every_disk, recover
from venue import PRUNING, require
from verdict import judge

# These are apart from what the other brokers move. Account 100 + b is broker b's.
FUND, CASH, HOLDERS, ENDOWMENT = 2, 3, (101, 102, 103), 1000
VENUE = 100


def draw():
    """There are so few accounts and refs that most operations meet an earlier one."""
    (giver, taker), ref = random.sample(HOLDERS, 2), random.randint(1, 2)
    reservation, deal = {"account": giver, "ref": ref}, {"seller": giver, "buyer": taker, "ref": ref}
    terms = {"asset": FUND, "quantity": 300 * ref, "cash_amount": random.choice([400] * 9 + [401])}
    part = random.choice([{}, {"amount": random.randint(1, 300)}])
    pledge = {"to": taker, "asset": random.choice([FUND, CASH]), "amount": random.randint(1, 600)}
    return random.choice([giver, taker, taker, random.choice(HOLDERS)]) - 100, random.choice([
        {"op": "reserve", **reservation, **pledge},
        {"op": "release", **reservation, **part},
        {"op": "capture", **reservation, **part},
        *[{"op": "instruct", **deal, **terms, "settle_date": "1970-01-01"}] * 3,
        {"op": "cancel", **deal},
        {"op": "settle", "items": [deal]},
        {"op": "settle", "items": [deal, {"seller": taker, "buyer": giver, "ref": ref}]},
    ])


class Book:
    """Each operation returns its status and amount. It has only the checks that `draw` can reach."""

    def __init__(self):
        self.balances = Counter({(account, asset): ENDOWMENT for account in HOLDERS for asset in (FUND, CASH)})
        self.reserved, self.reservations, self.instructions = Counter(), {}, {}

    def available(self, holding):
        return self.balances[holding] - self.reserved[holding]

    def reserve(self, own, account, ref, to, asset, amount, **_):
        if own != account:
            return "not_permitted", 0
        if (account, ref) in self.reservations:
            return "already_exists", 0
        if int(amount) > self.available((account, asset)):
            return "insufficient_funds", 0
        self.reservations[account, ref] = to, asset, int(amount)
        self.reserved[account, asset] += int(amount)
        return "ok", int(amount)

    def release(self, own, op, account, ref, amount=None, **_):
        if (account, ref) not in self.reservations:
            return "unknown_ref", 0
        to, asset, left = self.reservations[account, ref]
        if own != to:
            return "not_permitted", 0
        if (taken := int(amount or left)) > left:
            return "too_much", 0
        self.reservations[account, ref] = to, asset, left - taken
        if taken == left:
            del self.reservations[account, ref]
        self.reserved[account, asset] -= taken
        if op == "capture":
            self.balances.update({(account, asset): -taken, (to, asset): taken})
        return "ok", taken

    capture = release

    def instruct(self, own, seller, buyer, ref, quantity, cash_amount, **_):
        if own not in (seller, buyer):
            return "not_permitted", 0
        offered = int(quantity), int(cash_amount)
        terms, agreed, _ = self.instructions.setdefault((seller, buyer, ref), (offered, set(), set()))
        if own in agreed:
            return "already_exists", 0
        if terms != offered:
            return "mismatch", 0
        agreed.add(own)
        return "ok", len(agreed) - 1

    def cancel(self, own, seller, buyer, ref, **_):
        if (seller, buyer, ref) not in self.instructions:
            return "unknown_ref", 0
        if own not in (seller, buyer):
            return "not_permitted", 0
        _, agreed, cancelling = self.instructions[seller, buyer, ref]
        cancelling.add(own)
        if is_removed := len(agreed) < 2 or len(cancelling) == 2:
            del self.instructions[seller, buyer, ref]
        return "ok", int(is_removed)

    def settle(self, own, items, **_):
        names, changes = [(item["seller"], item["buyer"], item["ref"]) for item in items], Counter()
        for seller, buyer, ref in names:
            if (seller, buyer, ref) not in self.instructions:
                return "unknown_ref", 0
            if own not in (seller, buyer, VENUE):
                return "not_permitted", 0
            (units, due), agreed, _ = self.instructions[seller, buyer, ref]
            if len(agreed) < 2:
                return "unmatched", 0
            changes.update({(seller, FUND): -units, (buyer, FUND): units, (buyer, CASH): -due, (seller, CASH): due})
        if lacking := {holding[1] for holding, change in changes.items() if -change > self.available(holding)}:
            return "short_of_securities" if FUND in lacking else "insufficient_funds", 0
        self.balances.update(changes)
        for name in names:
            del self.instructions[name]
        return "ok", 0


def check_the_book(venue, log, told):
    book, outcomes = Book(), Counter()
    entries = [entry for entry in log if hasattr(Book, entry["tx"]["op"])]
    for entry in entries:
        result = getattr(book, entry["tx"]["op"])(100 + entry["tx"]["by"], **entry["tx"])
        require(result == (entry["status"], int(entry["amount"])), f"serially {result}, but {entry}")
        outcomes[entry["tx"]["op"], entry["status"]] += 1
    venue.note(f"level 2 gave {outcomes}")
    require(outcomes["settle", "ok"] and outcomes["capture", "ok"], f"too little has succeeded: {outcomes}")
    ids = [entry["id"] for entry in entries if "id" in entry]
    require(len(ids) == len(set(ids)), "an operation of level 2 was applied twice")
    for tx, result in told:
        entry = log[int(result["seq"]) - 1]
        is_same = entry["tx"]["op"] == tx["op"] and all(entry[name] == result[name] for name in ("status", "amount"))
        require(is_same, f"{tx} was told {result}, but the log has {entry}")
    for shown in venue.get("/v1/query", body={"accounts": list(HOLDERS)})[1]["accounts"]:
        for name, amounts in [("balances", book.balances), ("reserved", book.reserved)]:
            true = {str(asset): str(n) for (account, asset), n in amounts.items() if n and account == shown["account"]}
            require(shown.get(name, {}) == true, f"a query showed {shown}, where {name} is {true}")
    return book


def deal_at_level_2(venue):
    """Sets it up. Returns a function that makes one deal, and the list of what those were told."""
    venue.client("activate", 2)
    must_succeed(venue, 0, [
        *({"op": "open_accounts", "first": account, "broker": account - 100} for account in HOLDERS),
        {"op": "list_asset", "asset": CASH, "symbol": "CHF", "kind": "cash"},
        {"op": "list_asset", "asset": FUND, "symbol": "F", "kind": "fund", "cash": CASH, "issuer": 0, "price": 1000},
        *({"op": "issue", "asset": it, "first": HOLDERS[0], "count": 3, "amount": ENDOWMENT} for it in (FUND, CASH)),
    ])
    told = []

    def deal():
        broker, tx = draw()
        body = {"id": new_id(), "txs": [tx]}
        for url in random.sample(venue.gateways, 2):
            status, answer = venue.ask(url, "/v1/transactions", venue.keys[str(broker)], body)
            require(status in (0, 200, 429, 503, 504), f"{tx} got {answer}")
            if status == 200:
                told.append((tx, answer["results"][0]))

    return deal, told


def level_2_through_faults(venue, brokers, chance):
    """It is activated under load. Then come faults, the loss of every disk, and a gap that only the ledger has."""
    venue.up_flags = ["--clerks", 0]
    begin(venue, brokers, PRUNING)
    brokers.start()
    deal, told = deal_at_level_2(venue)
    brokers.also(*[deal] * 6)
    for _ in range(8):
        deal_a_fault(venue, brokers, chance)
    lose_every_disk(venue, brokers)
    venue.wait_settled()
    venue.stop()
    shutil.copytree(venue.store, venue.work / "old/store")
    venue.up()
    brokers.start()
    brokers.also(*[deal] * 6)
    brokers.wait_for_more(4000)
    brokers.stop()
    last = venue.wait_settled()
    venue.stop()
    venue.put_back("old", "store")
    venue.empty(*venue.named("sequencer", "archive"))
    anonymous = recover(venue, brokers, last, "--take-over")
    brokers.start()
    brokers.also(*[deal] * 6)
    brokers.wait_for_more()
    check_the_book(venue, judge(venue, brokers, anonymous), told)


SCENARIOS = [level_2_through_faults]
