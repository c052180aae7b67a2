"""Brokers that send requests over plain HTTP from many threads, and record all that they are told."""

import itertools
import os
import random
import threading
import time
import uuid
from dataclasses import dataclass, field

from venue import require, wait_for

BROKERS = (1, 2, 3, 4)
ACCOUNTS = range(10, 50)  # Broker b carries the accounts 10 b to 10 b + 9.
SET_UP = [
    {"op": "list_asset", "asset": 1, "symbol": "EUR", "kind": "cash"},
    *({"op": "open_accounts", "first": 10 * broker, "count": 10, "broker": broker} for broker in BROKERS),
    {"op": "issue", "asset": 1, "first": 10, "count": 40, "amount": 1_000_000},
]


def new_id(age=0.0):
    milliseconds = int((time.time() - age) * 1000)
    chance = int.from_bytes(os.urandom(10), "big") & ~(0xF << 76 | 3 << 62)
    return str(uuid.UUID(int=milliseconds << 80 | 7 << 76 | 2 << 62 | chance))


def time_of_id(text):
    return (uuid.UUID(text).int >> 80) / 1000


def time_of_day(moment):
    return moment + time.time() - time.monotonic()


def code_of(body):
    return body["error"]["code"] if isinstance(body, dict) and "error" in body else None


@dataclass
class Exchange:
    sent: float
    answered: float
    status: int
    body: object
    path: str = ""


@dataclass
class Request:
    broker: int
    reference: dict
    txs: list
    copies: list = field(default_factory=list)
    # What `fits` may be, if its rule is so slow that it can be `too_large`.
    cuts: list[int] = field(default_factory=list)

    def acknowledgements(self):
        return [copy for copy in self.copies if copy.status == 200]

    def first_seq(self):
        return int(self.acknowledgements()[0].body["results"][0]["seq"])

    def is_in_doubt(self):
        if self.acknowledgements() or any(code_of(copy.body) == "expired" for copy in self.copies):
            return False
        return any(code_of(copy.body) in (None, "outcome_unknown") for copy in self.copies)


def last_seq(copy):
    return int(copy.body["results"][-1]["seq"])


class Brokers:
    """No two transactions have the same amount, so each can be found in the log whatever its request was told."""

    def __init__(self, venue):
        self.venue, self.requests, self.reads = venue, [], []
        self.amounts, self.stopping, self.threads = itertools.count(1), threading.Event(), []
        self.failures = []
        self.marked_assets = {1}  # Those in which no amount is moved twice.
        self.clock_ahead = 0  # By how many seconds the brokers' own clocks are wrong.

    def set_up(self):
        stream = {"stream": "set-up", "first": 1}
        require(self.venue.get("/v1/transactions", body={**stream, "txs": SET_UP})[0] == 200, "the set-up failed")

    def transaction(self, broker):
        giver = 10 * broker + random.randrange(10)
        # One account takes part in about a third of all transactions.
        taker = 10 if giver != 10 and random.random() < 0.3 else random.choice([a for a in ACCOUNTS if a != giver])
        op, quantity = ("sweep", "keep") if random.random() < 0.1 else ("transfer", "amount")
        return {"op": op, "from": giver, "to": taker, "asset": 1, quantity: next(self.amounts)}

    def new_request(self, size=3, broker=None, reference=None):
        broker = broker or random.choice(BROKERS)
        request = Request(broker, reference or {"id": new_id()}, [self.transaction(broker) for _ in range(size)])
        self.requests.append(request)
        return request

    def send(self, request, gateway=None):
        body, headers = {**request.reference, "txs": request.txs}, {}
        if "id" in body and random.random() < 0.5:
            headers["Idempotency-Key"] = body.pop("id")
        url, key = gateway or random.choice(self.venue.gateways), self.venue.keys[str(request.broker)]
        sent = time.monotonic()
        status, answer = self.venue.ask(url, "/v1/transactions", key, body, headers)
        request.copies.append(copy := Exchange(sent, time.monotonic(), status, answer))
        return copy

    def send_to_all(self, request):
        threads = [threading.Thread(target=self.send, args=(request, url)) for url in self.venue.gateways]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def settle(self, request):
        """Sends a request until it gets an answer that speaks for every copy."""
        wait_for(f"an answer to {request.reference}", lambda: self.send(request).status in (200, 409, 410))
        return request.copies[-1]

    def send_with_ids(self):
        # An id that is nearly too old when it is first sent soon has its repeats answered from the store.
        reference = {"id": new_id(random.choice([0, 58]) - self.clock_ahead)}
        request = self.new_request(random.choice([1, 1, 2, 5, 10, 40]), reference=reference)
        if random.random() < 0.25:
            self.send_to_all(request)
        else:
            self.send(request)
        while request.is_in_doubt() and not self.stopping.wait(0.2):
            self.send(request)
        if not request.acknowledgements():
            time.sleep(0.2)

    def send_on_stream(self):
        name, first = new_id(), 1
        while not self.stopping.wait(0.05):
            request = self.new_request(random.randint(1, 5), 1, {"stream": name, "first": first})
            while self.send(request).status != 200 and not self.stopping.wait(0.2):
                pass
            first += len(request.txs)

    def acknowledged_request(self):
        among = self.requests[-50:] if random.random() < 0.5 else self.requests
        request = random.choice(among) if among else None
        return request if request and request.acknowledgements() else None

    def repeat(self):
        if request := self.acknowledged_request():
            self.send(request)

    def read(self):
        if not (request := self.acknowledged_request()):
            return
        seq, account = last_seq(request.acknowledgements()[0]), random.choice(ACCOUNTS)
        kind, subject, path, body = random.choice([
            ("query", None, "/v1/query", {"accounts": list(ACCOUNTS)}),
            ("query", seq, "/v1/query", {"accounts": list(ACCOUNTS), "min_seq": str(seq)}),
            ("statement", account, f"/v1/accounts/{account}/statement?from={random.randint(1, seq)}&limit=200", None),
            ("entry", seq, f"/v1/transactions/{seq}", None),
            ("request", request, f"/v1/requests/{request.reference.get('id')}", None),
        ])
        if kind != "request" or "id" in request.reference:
            self.look(kind, subject, path, body)

    def look(self, kind, subject, path, body=None):
        sent, key = time.monotonic(), self.venue.keys[str(subject.broker if kind == "request" else 0)]
        status, answer = self.venue.ask(random.choice(self.venue.gateways), path, key, body)
        self.reads.append((kind, subject, Exchange(sent, time.monotonic(), status, answer, path)))

    def keep_doing(self, work):
        try:
            while not self.stopping.wait(0.03):
                work()
        except Exception as error:
            self.failures.append(repr(error))

    def start(self, senders=4):
        self.stopping.clear()
        self.also(*[self.send_with_ids] * senders, self.send_on_stream, self.repeat, self.read, self.read)

    def also(self, *works):
        """Does each of these again and again, until the brokers stop."""
        for work in works:
            self.threads.append(threading.Thread(target=self.keep_doing, args=(work,), daemon=True))
            self.threads[-1].start()

    def stop(self):
        self.stopping.set()
        while self.threads:
            self.threads.pop().join()
        require(not self.failures, f"a broker got a wrong answer, or could not read it: {self.failures}")

    def highest(self):
        return max((last_seq(copy) for r in self.requests for copy in r.acknowledgements()), default=0)

    def wait_for_more(self, count=2000):
        target = self.highest() + count
        wait_for(f"{count} more acknowledgements", lambda: self.highest() >= target)

    def trade(self, count=2000):
        self.start()
        self.wait_for_more(count)
        self.stop()

    def probe(self, seconds=8):
        """Reads, repeats and offers new requests for a while. Returns how many of the new ones were taken."""
        fresh, deadline = [], time.monotonic() + seconds
        while time.monotonic() < deadline:
            fresh.append(self.new_request())
            self.send(fresh[-1])
            self.read()
            self.repeat()
            time.sleep(0.1)
        return sum(bool(request.acknowledgements()) for request in fresh)

    def accept_loss(self, kept_through):
        """A recovery has said that what follows this number is lost, so those answers no longer bind the venue."""
        lost = [r for r in self.requests if any(last_seq(copy) > kept_through for copy in r.acknowledgements())]
        for request in lost:
            request.copies[:] = [Exchange(0, 0, 0, "lost in a recovery")]
        # A read that began before any of these was acknowledged still binds it, unless it shows one.
        self.reads = [read for read in self.reads if reach_of(*read) <= kept_through]
        self.venue.note(f"the recovery owned up to the loss of {len(lost)} requests")


def reach_of(kind, subject, exchange):
    """The last transaction that a read depends on."""
    if kind == "request":
        return last_seq(subject.acknowledgements()[0]) if subject.acknowledgements() else float("inf")
    if kind == "entry":
        return subject
    return int(exchange.body["seq" if kind == "query" else "to"]) if exchange.status == 200 else 0
