"""The old release's four clients, each paying into an account of its own and following the feed.

Three are worked through their drivers, whose commands are in crates/cli/tests/clients/driver.rs. The Rust client is
worked through the command line, which is built on it.
"""

import itertools
import json
import os
import queue
import subprocess
import sys
import threading
from collections import defaultdict

from venue import REPOSITORY, check_out

FUNDS = 10**9
PAYER = 900_000_000


def build_drivers(commit):
    """The folder of that commit's clients, which are built the first time."""
    clients = REPOSITORY / f"target/versions/source-{commit}/clients"
    if not clients.joinpath("go/driver").exists():
        check_out(commit, clients.parent, "clients", "crates/sdk/api-types/proto")
        subprocess.run(["mvn", "--quiet", "--batch-mode", "package"], cwd=clients / "java", check=True)
        subprocess.run(["go", "build", "-o", "driver", "./internal/driver"], cwd=clients / "go", check=True)
    return clients


def start_all(venue, clients, key):
    commands = {
        "Python": [sys.executable, "-B", "python/tests/driver.py"],
        "Java": ["java", "--class-path", "java/target/*:java/target/test-classes", "Driver"],
        "Go": [clients / "go/driver"],
    }
    # A driver acts with the key that the file gives for broker 1.
    manifest = venue.dir / "drivers.json"
    manifest.write_text(json.dumps(venue.cluster | {"keys": {"1": key}}))
    options = {"cwd": clients, "env": os.environ | {"PYTHONPATH": "python/src"}}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    drivers = [
        Driver(name, taker, venue.spawn(*command, manifest, 30, "report", **options, **pipes))
        for taker, (name, command) in enumerate(commands.items(), PAYER + 1)
    ]
    return [*drivers, CommandLine(venue, PAYER + 4, key)]


class Driver:
    def __init__(self, name, taker, process):
        self.name, self.taker, self.process = name, taker, process
        self.paid, self.heard = [], []
        self.tags, self.answers = itertools.count(), defaultdict(queue.Queue)
        threading.Thread(target=self.listen, daemon=True).start()
        print("feed feed 1", file=process.stdin, flush=True)

    def listen(self):
        for line in self.process.stdout:
            tag, answer = line.strip().split(" ", 1)
            (self.heard.append if tag == "feed" else self.answers[tag].put)(answer)

    def ask(self, command):
        tag = str(next(self.tags))
        answers = self.answers[tag]
        print(tag, command, file=self.process.stdin, flush=True)
        return answers.get(timeout=60)

    def pay(self):
        answer = self.ask(f"submit - {PAYER} {self.taker} 1")
        assert answer.split()[0] in ("ok", "replayed"), f"{self.name}: {answer}"
        self.paid.append(answer.split()[1])

    def balances(self):
        """Its account's balance by a query, and by a statement."""
        return self.ask(f"balance {self.taker}"), self.ask(f"statement {self.taker}").split()[-1]


class CommandLine:
    name = "Rust"

    def __init__(self, venue, taker, key):
        self.taker, self.paid, self.heard = taker, [], []
        self.ask = lambda *words: venue.ask(*words, "--key", key, program=venue.driver)
        feed = "feed", "--from", 1, "--key", key, "--cluster", venue.manifest
        self.process = venue.spawn(venue.driver, *feed, stdout=subprocess.PIPE)
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for line in self.process.stdout:
            self.heard.append(json.loads(line)["seq"])

    def pay(self):
        said = self.ask("transfer", "--from", PAYER, "--to", self.taker, "--asset", 1, "--amount", 1)
        self.paid.append(next(word for word in said.replace(":", " ").split() if word.isdigit()))

    def balances(self):
        query, statement = (json.loads(self.ask(read, self.taker, "--json")) for read in ("balance", "statement"))
        return query["accounts"][0]["balances"]["1"], statement["closing"]["1"]
