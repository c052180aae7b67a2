"""Broker 1 trades through Keelhaul's own clients while nodes fail. These need Maven, Go and the package aiohttp.

Each client is worked through its driver, whose commands crates/cli/tests/clients/driver.rs describes.
"""

import bisect
import itertools
import os
import queue
import random
import signal
import subprocess
import threading
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from brokers import ACCOUNTS, new_id
from fault_scenarios import deal_a_fault
from operator_steps import begin
from venue import Broken, require, wait_for
from verdict import Model, judge, mark_of

CLIENTS = Path(__file__).resolve().parents[2] / "clients"


@dataclass
class Payment:
    id: str
    giver: int
    amounts: list
    answers: list = field(default_factory=list)
    balance: int | None = None  # The giver's, as the client showed it afterwards.


class Library:
    """A client that gives up after a second, so that it is often left in doubt."""

    def __init__(self, venue, brokers, command):
        self.brokers, self.payments, self.feed, self.feed_endings = brokers, [], [], []
        self.tags, self.listeners, self.writing = itertools.count(), {}, threading.Lock()
        with open(venue.work / "stderr.txt", "a") as errors:
            self.process = subprocess.Popen(
                [*command, venue.dir / "cluster.json", "1", "wait"], cwd=CLIENTS, text=True, bufsize=1, stderr=errors,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, env={**os.environ, "PYTHONPATH": "python/src"},
            )
        venue.children.append(self.process)
        self.order("feed 1", self.hear)
        threading.Thread(target=self.listen, daemon=True).start()

    def order(self, command, listener):
        self.listeners[tag := str(next(self.tags))] = listener
        with self.writing:
            print(tag, command, file=self.process.stdin)

    def listen(self):
        for line in self.process.stdout:
            tag, *words = line.split()
            self.listeners[tag](words)

    def hear(self, words):
        if words[0] != "refused":
            return self.feed.append(int(words[0]))
        self.feed_endings.append(words[1])
        self.order(f"feed {self.feed[-1] + 1 if self.feed else 1}", self.hear)

    def ask(self, command):
        self.order(command, (answers := queue.Queue()).put)
        try:
            return answers.get(timeout=30)
        except queue.Empty:
            raise Broken(f"{self.process.args[0]} has not answered `{command}` in 30 s") from None

    def pay(self):
        giver, taker = random.randrange(10, 20), random.choice(ACCOUNTS[10:])
        amounts = [next(self.brokers.amounts) for _ in range(random.choice([1, 3, 20]))]
        self.payments.append(payment := Payment(new_id(), giver, amounts))
        words = " ".join(map(str, [payment.id, giver, taker, *amounts]))
        payment.answers.append(self.ask(f"submit {words}"))
        deadline = time.monotonic() + 120
        while payment.answers[-1][0] == "unknown":
            require(time.monotonic() < deadline, f"{payment.id} has been in doubt for two minutes")
            payment.answers.append(self.ask(f"resend {words}"))
        if payment.answers[-1][0] in ("ok", "replayed"):
            if random.random() < 0.2:
                payment.answers.append(self.ask(f"resend {words}"))
            if (balance := self.ask(f"balance {giver}"))[0] != "refused":
                payment.balance = int(balance[0])

    def check(self, log, model, own_entries):
        places = {mark_of(entry["tx"]): int(entry["seq"]) for entry in log}
        for payment in self.payments:
            found = [places[amount] for amount in payment.amounts if amount in places]
            for word, *rest in payment.answers:
                if word in ("ok", "replayed"):
                    is_true = list(map(int, rest)) == found and len(found) == len(payment.amounts)
                    require(is_true, f"{payment} is at {found}")
                elif word != "unknown":
                    require(word == "refused" and not found, f"{payment} is at {found}")
                    require(rest[0] in ("unavailable", "overloaded", "expired"), f"{payment} was well formed")
            if payment.balance is not None:
                moves = model.moves[payment.giver]
                since = moves[bisect.bisect_right(moves, (found[-1], float("inf"))) - 1:]
                require(payment.balance in (held for _, _, held in since), f"a read after {payment} was stale or false")
        require(set(self.feed_endings) <= {"unavailable", "overloaded"}, f"a feed ended in {set(self.feed_endings)}")
        wait_for("the feed to reach the end", lambda: self.feed and self.feed[-1] >= own_entries[-1], 30)
        require(self.feed == own_entries, "the feed has a gap, a repeat or another's entry")


def leave_in_doubt(venue, brokers, chance):
    """What the clients send is sequenced, or may yet be, but they get no answer."""
    gateways = venue.named("gateway")
    if chance.random() < 0.5:
        venue.cut([(name, gateway) for name in venue.named("resolver") for gateway in gateways])
        time.sleep(chance.uniform(2, 5))
        venue.cut([])
    else:
        for name in gateways:
            venue.signal(name, signal.SIGSTOP)
        time.sleep(chance.uniform(1.2, 3))
        venue.kill(gateways[0])
        venue.signal(gateways[1], signal.SIGCONT)
        venue.start()
    venue.wait_healthy()


def libraries(venue, brokers, chance):
    subprocess.run(["go", "build", "-o", venue.work / "go-driver", "./internal/driver"], cwd=CLIENTS / "go", check=True)
    subprocess.run(["mvn", "--quiet", "--batch-mode", "package"], cwd=CLIENTS / "java", check=True)
    begin(venue, brokers)
    commands = {
        "Java": ["java", "--class-path", "java/target/*:java/target/test-classes", "Driver"],
        "Go": [venue.work / "go-driver"],
        "Python": ["python3", "-B", "python/tests/driver.py"],
    }
    clients = {language: Library(venue, brokers, command) for language, command in commands.items()}
    brokers.start(senders=2)
    brokers.also(*[client.pay for client in clients.values()] * 4)
    for fault in [deal_a_fault, leave_in_doubt] * 8:
        brokers.wait_for_more(300)
        fault(venue, brokers, chance)
    log, own_entries = judge(venue, brokers), []
    while entries := venue.get(f"/v1/log?from={max(own_entries, default=0) + 1}&limit=20000", 1)[1]["entries"]:
        own_entries += [int(entry["seq"]) for entry in entries]
    for language, client in clients.items():
        answers = Counter(answer[0] for payment in client.payments for answer in payment.answers)
        venue.note(f"{language}: {answers}, {len(client.feed)} entries, {len(client.feed_endings)} broken feeds")
        try:
            require(answers["ok"] and answers["unknown"], f"it was never served, or never in doubt: {answers}")
            client.check(log, Model(log), own_entries)
        except Broken as broken:
            raise Broken(f"{language}: {broken}") from None


SCENARIOS = [libraries]
