"""What all the scripts share: a venue, a broker's calls to it, and the verdict."""

import json
import os
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from launcher import PASSING_REFUSALS, Cluster, call, new_id, require, within

CONTROL = os.environ.get("CONTROL") == "1"
CASH = 1


def op(name, **fields):
    return {"op": name, **fields}


def transfer(source, target, asset, amount):
    return {"op": "transfer", "from": source, "to": target, "asset": asset, "amount": amount}


class Venue(Cluster):
    def once(self, path, broker=0, body=None, gateway=0):
        return call(self.gateways[gateway % len(self.gateways)], path, self.keys[str(broker)], body, trust=self.trust)

    def ask(self, path, broker=0, body=None, gateway=0, seconds=30):
        """Asks until the answer is no passing refusal, or the time is up."""
        last = []

        def attempt():
            last[:] = self.once(path, broker, body, gateway)
            return last[0] not in PASSING_REFUSALS

        within(seconds, attempt)
        return tuple(last)

    def get(self, path, broker=0, body=None, gateway=0):
        status, answer = self.ask(path, broker, body, gateway)
        require(status == 200, f"{path} failed: {answer}")
        return answer

    def submit(self, broker, txs, gateway=0):
        """One try."""
        return self.once("/v1/transactions", broker, {"id": new_id(), "txs": txs}, gateway)

    def must(self, broker, txs, gateway=0):
        """For the set-up, all of which must be `ok`."""
        results = self.get("/v1/transactions", broker, {"id": new_id(), "txs": txs}, gateway)["results"]
        failed = [it for it in zip(txs, results) if it[1]["status"] != "ok"]
        require(not failed, f"not ok: {str(failed)[:400]}")

    def install(self, rule, wat):
        """The transaction that installs a rule which is given as text."""
        (file := self.work / f"rule-{rule}.wat").write_text(wat)
        return json.loads(self.succeed("rule", file, "--install", rule))

    def fund(self):
        """Broker 1 carries accounts 10 and 11, and broker 2 accounts 20 and 21. All hold cash."""
        txs = [op("list_asset", asset=CASH, symbol="EUR", kind="cash")]
        for broker in (1, 2):
            accounts = {"first": 10 * broker, "count": 2}
            txs += [op("open_accounts", broker=broker, **accounts), op("issue", asset=CASH, amount=10**15, **accounts)]
        self.must(0, txs)

    def pay(self):
        return self.submit(1, [transfer(10, 11, CASH, 1)])

    def serves_within(self, seconds):
        return within(seconds, lambda: self.pay()[0] == 200)

    def leader(self):
        def find():
            return next((it for it in self.named("sequencer") if self.metric(it, "leader")), None)

        return require(within(60, find), "there is no leader")


def main(scenario, kind=Venue):
    """Runs `scenario(venue)` on the program that the script was given. It returns what it saw if the bug showed."""
    if len(sys.argv) != 2:
        print(f"usage: {sys.argv[0]} PROGRAM")
        sys.exit(2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with tempfile.TemporaryDirectory(prefix="keelhaul-bug-", ignore_cleanup_errors=True) as work:
            with kind(os.path.abspath(sys.argv[1]), Path(work)) as venue:
                seen = scenario(venue)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"BUG: {seen}" if seen else "correct")
    sys.exit(1 if seen else 0)
