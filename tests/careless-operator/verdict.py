"""Holds the brokers' record against the venue's log, an execution of our own, `replay` and `audit`."""

import bisect
import itertools
import json
import random
from collections import defaultdict
from datetime import datetime

from brokers import ACCOUNTS, code_of, last_seq, time_of_day, time_of_id
from venue import require

STATUS_OF_CODE = {
    "id_conflict": 409, "out_of_order": 409, "stream_conflict": 409, "already_applied": 409, "expired": 410,
    "overloaded": 429, "settlement_backlog": 429, "unavailable": 503, "outcome_unknown": 504, "storage_full": 507,
}


# How far an entry's `time` may be from the truth, in seconds. The promise is "about a second".
TIME_ERROR_MAX = 1.5


def time_of_entry(entry):
    return datetime.fromisoformat(entry["time"].replace("Z", "+00:00")).timestamp()


def mark_of(tx):
    return int(tx.get("amount", tx.get("keep"))) if tx["op"] in ("transfer", "sweep") else None


class Model:
    """Serial execution of the few operations that the brokers use, written from docs/reference/transactions.md."""

    def __init__(self, log):
        self.moves = defaultdict(list)  # For each account: (seq, change, balance afterwards).
        for seq, entry in enumerate(log, 1):
            require(int(entry["seq"]) == seq, f"the log has {entry['seq']} in place {seq}")
            result = self.execute(seq, entry["tx"])
            require(result in (None, (entry["status"], int(entry["amount"]))), f"serially {result}, but {entry}")

    def balance(self, account, seq):
        place = bisect.bisect_right(self.moves[account], (seq, float("inf")))
        return self.moves[account][place - 1][2] if place else 0

    def balances(self, account, seq):
        return {"1": str(amount)} if (amount := self.balance(account, seq)) else {}

    def move(self, seq, account, change):
        self.moves[account].append((seq, change, self.balance(account, seq) + change))

    def execute(self, seq, tx):
        if tx["op"] == "issue" and tx["asset"] == 1:
            for account in range(tx["first"], tx["first"] + tx["count"]):
                self.move(seq, account, int(tx["amount"]))
        if mark_of(tx) is None or tx["asset"] != 1:
            return None
        held = self.balance(tx["from"], seq)
        amount = mark_of(tx) if tx["op"] == "transfer" else max(0, held - mark_of(tx))
        if amount > held:
            return "insufficient_funds", 0
        if amount:
            self.move(seq, tx["from"], -amount)
            self.move(seq, tx["to"], amount)
        return "ok", amount

    def check_statement(self, account, page):
        first, last = int(page["from"]), int(page["to"])
        lines = [(seq, change) for seq, change, _ in self.moves[account] if first <= seq <= last]
        shown = page["opening"], [(int(line["seq"]), int(line["amount"])) for line in page["lines"]], page["closing"]
        true = self.balances(account, first - 1), lines, self.balances(account, last)
        require(shown == true, f"a false statement of account {account} from {first} to {last}")


def read_log(venue, gateway):
    log = []
    while True:
        status, page = venue.get(f"/v1/log?from={len(log) + 1}&limit=20000", gateway=gateway)
        require(status == 200, f"the log from {len(log) + 1} gave {page}")
        if not page["entries"]:
            return log
        log += page["entries"]


def check_request(request, log, places, anonymous, time_error_max, acknowledged_before):
    found = [places.get(mark_of(tx)) for tx in request.txs]
    about = f"{request.reference}, whose transactions are at {found[:3]},"
    for copy in request.copies:
        code = code_of(copy.body)
        age = time_of_day(copy.answered) - time_of_id(request.reference["id"]) if "id" in request.reference else 0
        is_early = code == "malformed" and age - (copy.answered - copy.sent) < -10
        if is_early or (copy.status, code) == (413, "too_large") and copy.body["error"].get("fits") in request.cuts:
            # A clock that is ahead, or slow calls, refuse a new request, but a repeat is owed its results.
            is_repeat = any(found) and max(filter(None, found)) <= acknowledged_before(copy.sent)
            require(not is_repeat, f"{about} was applied, and then called {code}: {copy}")
            continue
        require(copy.status in (0, 200) or STATUS_OF_CODE.get(code) == copy.status, f"{about} got {copy}")
        require(code != "expired" or not -10 <= age <= 60, f"{about} was called expired at the age of {age:.1f} s")
        require(code not in ("id_conflict", "stream_conflict"), f"{about} was always the same, yet got {copy}")
        require(code != "expired" or not any(found), f"{about} was called expired")
    if not any(found):
        require(not request.acknowledgements(), f"{about} was acknowledged and is lost: {request.copies[:2]}")
        return
    require(all(found) and found == list(range(found[0], found[0] + len(found))), f"{about} was torn or reordered")
    require(request.acknowledgements() or request.is_in_doubt(), f"{about} was only ever refused: {request.copies}")
    entries = [log[seq - 1] for seq in found]
    for entry, tx in zip(entries, request.txs):
        require(all(str(entry["tx"][name]) == str(value) for name, value in tx.items()), f"{about} became {entry}")
        require(int(entry["seq"]) in anonymous or entry.get("id") == request.reference.get("id"), f"{about}: {entry}")
    results = [{name: entry[name] for name in ("seq", "status", "amount")} for entry in entries]
    first_answer = min((copy.answered for copy in request.acknowledgements()), default=0)
    if first_answer and found[0] not in anonymous:
        stamp, began = time_of_entry(entries[0]), min(copy.sent for copy in request.copies)
        error = max(time_of_day(began) - stamp, stamp - time_of_day(first_answer))
        require(error < time_error_max, f"{about} has the time {entries[0]['time']}, which is {error:.1f} s off")
    for copy in request.acknowledgements():
        require(copy.body["results"] == results, f"{about} was told {copy.body['results'][:2]}, not {results[:2]}")
        require(copy.sent < first_answer or copy.body.get("replayed") is True, f"{about} was repeated, not replayed")
        require(len(request.copies) > 1 or not copy.body.get("replayed"), f"{about} was sent once, yet replayed")


def check_record(brokers, log, anonymous=()):
    """`anonymous` holds the numbers that a recovery took from the base ledger, which has no ids."""
    model, places = Model(log), {}
    for seq, entry in enumerate(log, 1):
        if (mark := mark_of(entry["tx"])) is not None and entry["tx"]["asset"] in brokers.marked_assets:
            require(places.setdefault(mark, seq) == seq, f"paid twice, at {places[mark]} and at {entry}")
    require(all(a["time"] <= b["time"] for a, b in itertools.pairwise(log)), "time went back along the log")

    level_2_from = next((int(e["seq"]) for e in log if e["tx"].get("level", 1) >= 2), len(log) + 1)
    answers = sorted((copy.answered, last_seq(copy)) for r in brokers.requests for copy in r.acknowledgements())
    highest = [0, *itertools.accumulate((seq for _, seq in answers), max)]

    def acknowledged_before(moment):
        return highest[bisect.bisect_left(answers, (moment, 0))]

    for request in brokers.requests:
        check_request(request, log, places, anonymous, TIME_ERROR_MAX + brokers.venue.born_ahead, acknowledged_before)
    for request in brokers.requests:
        for copy in request.acknowledgements()[:1]:
            began = min(other.sent for other in request.copies)
            require(last_seq(copy) > acknowledged_before(began), f"{request.reference} overtook an acknowledged one")

    for kind, subject, read in brokers.reads:
        if read.status != 200:
            is_honest = read.status == 0 or code_of(read.body) in ("unavailable", "overloaded")
            require(is_honest, f"a read ({kind}) of what was acknowledged gave {read}, for {str(subject)[:200]}")
        elif kind == "query":
            seq, floor = int(read.body["seq"]), subject or acknowledged_before(read.sent)
            require(floor <= seq <= len(log), f"a query showed {seq}, though {floor} was acknowledged")
            true = [{"account": account, "balances": model.balances(account, seq)} for account in ACCOUNTS]
            # From level 2 on each also has `reserved`, and nothing is reserved in these accounts.
            true = [{**account, "reserved": {}} for account in true] if seq >= level_2_from else true
            require(read.body["accounts"] == true, f"a query did not show the state after {seq}")
        elif kind == "statement":
            model.check_statement(subject, read.body)
            is_whole = read.body.get("next") or int(read.body["to"]) >= acknowledged_before(read.sent)
            require(is_whole, f"a statement ended at {read.body['to']}, before what was acknowledged")
        else:
            entries = [read.body["entry"]] if kind == "entry" else read.body["entries"]
            wanted = [subject] if kind == "entry" else [places.get(mark_of(tx)) for tx in subject.txs]
            require([int(entry["seq"]) for entry in entries] == wanted, f"asked for {wanted}, and got {entries}")
            for seq, entry in zip(wanted, entries):
                require(seq in anonymous or entry == log[seq - 1], f"{entry} was later {log[seq - 1]}")
    return model


def check_exports(venue, log):
    files = {name: venue.work / f"exported-{name}" for name in ("log", "results", "balances", "legs")}
    for name, file in files.items():
        venue.client("export", name, file)
    again = {name: venue.work / f"replayed-{name}" for name in ("results", "balances", "legs")}
    replay = venue.run("replay", files["log"], *(f"--{name}={file}" for name, file in again.items()))
    for name, file in again.items():
        require(file.read_bytes() == files[name].read_bytes(), f"the exported {name} differ from a replay's")
    results = [f"{entry['seq']} {entry['status']} {entry['amount']}" for entry in log]
    require(files["results"].read_text().splitlines() == results, "the exported results differ from the log")
    audit = venue.run("audit", "--ledger", venue.ledgers[0], "--json", *venue.audit_flags)
    require(audit.returncode == 0, f"the audit failed: {audit.stdout}{audit.stderr}")
    report = json.loads(audit.stdout)
    require(int(report["transactions"]) == len(log), f"the ledger has {report}, and the log {len(log)}")
    require(report["root"] in replay.stdout, f"the ledger's root is not the replay's: {report}, {replay.stdout}")


def judge(venue, brokers, anonymous=()):
    """Ends a scenario: the venue must be whole again, and must have kept its word to every broker."""
    brokers.stop()
    venue.wait_healthy()
    brokers.trade(300)
    acknowledged = [request for request in brokers.requests if request.acknowledgements()]
    in_doubt = [request for request in brokers.requests if request.is_in_doubt()]
    expired = [request for request in brokers.requests if any(copy.status == 410 for copy in request.copies)]
    for request in in_doubt + expired[-300:] + random.sample(acknowledged, min(100, len(acknowledged))):
        if anonymous:
            brokers.send(request)
        else:
            brokers.settle(request)
    venue.wait_settled()
    log = read_log(venue, venue.gateways[0])
    require(read_log(venue, venue.gateways[1]) == log, "two gateways show different logs")
    model = check_record(brokers, log, anonymous)
    for account in (10, 27, 49):
        status, page = venue.get(f"/v1/accounts/{account}/statement?limit=50000")
        require(status == 200, f"a statement gave {page}")
        model.check_statement(account, page)
    check_exports(venue, log)
    return log
