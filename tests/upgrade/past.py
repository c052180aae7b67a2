"""What the venue did under the old release, and the answers about it that no upgrade may change."""

import json
import shutil
import time

from old_clients import FUNDS, PAYER

BROKER = 777
GIVER, TAKER, OUTSIDER, FUND = PAYER + 8, PAYER + 9, PAYER + 10, 900_000


def payment(amount, taker=TAKER, **reference):
    return {**reference, "txs": [{"op": "transfer", "from": GIVER, "to": taker, "asset": 1, "amount": amount}]}


def includes(new, old):
    """An answer may gain fields."""
    if isinstance(old, dict):
        return isinstance(new, dict) and all(includes(new.get(name), value) for name, value in old.items())
    if isinstance(old, list):
        return isinstance(new, list) and len(new) == len(old) and all(map(includes, new, old))
    return new == old


class Past:
    def __init__(self, venue):
        """Makes keys, streams, ids and a submitted file, and recovers from the loss of some of them."""
        self.venue = venue
        set_up = [
            {"op": "open_accounts", "first": PAYER, "count": 10, "broker": BROKER},
            {"op": "open_accounts", "first": OUTSIDER, "count": 1, "broker": 2},
            {"op": "issue", "asset": 1, "first": PAYER, "count": 11, "amount": FUNDS},
            {"op": "list_asset", "asset": FUND, "symbol": "UP", "kind": "fund", "cash": 1, "issuer": 2, "price": 10**6},
            {"op": "issue", "asset": FUND, "first": GIVER, "count": 1, "amount": 1000},
        ]
        results = venue.call(0, "transactions", {"txs": set_up})["results"]
        assert all(result["status"] == "ok" for result in results), results

        keys = [self.add_key(), self.add_key("--read-only", "--valid-for-days", 30), self.add_key()]
        self.key, self.read_only, self.revoked = (made["key"] for made in keys)
        venue.ask("keys", "revoke", keys[-1]["id"])

        self.requests = [payment(1, id=self.new_id()), payment(2, stream="closed", first=1)]
        before = self.send(self.requests)
        self.lost = [payment(3, id=self.new_id()), payment(4, stream="closed", first=2)]
        self.recover_without(self.send(self.lost) - before)
        lines = [payment(amount)["txs"][0] | {"by": BROKER} for amount in (101, 102)]
        venue.dir.joinpath("payments.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
        self.submit_file(venue.program)
        # The second fails, as nobody has opened its account.
        later = [payment(5, id=self.new_id()), payment(6, PAYER + 99, id=self.new_id())]
        later += [payment(7, stream="desk", first=1), payment(8, stream="desk", first=2)]
        self.send(later)
        self.requests += later

    def add_key(self, *flags):
        return dict(line.split(" ", 1) for line in self.venue.ask("keys", "add", BROKER, *flags).splitlines())

    def new_id(self):
        return self.venue.run("id").strip()

    def submit_file(self, program):
        self.venue.ask("submit", "payments.jsonl", "--stream", "file", "--key", self.key, program=program)

    def send(self, requests):
        """Gives the store's files of transactions, once these are among them."""
        for request in requests:
            self.last = int(self.venue.call(self.key, "transactions", request)["results"][0]["seq"])
        self.venue.wait(lambda: min(map(self.venue.reached, ["final", "stored"])) >= self.last)
        return set(self.venue.dir.glob("store/transactions/*/*"))

    def recover_without(self, files):
        """Loses all copies of some transactions but the base ledger's."""
        venue, folder = self.venue, self.venue.dir
        venue.stop_nodes(*(node for node in venue.nodes if node["role"] != "ledger"))
        for lost in [*folder.glob("data/sequencer-*"), *folder.glob("data/archive-*"), folder / "store/backup"]:
            shutil.rmtree(lost)
        for file in files:
            file.unlink()
        report = venue.run("recover", "--dir", ".", "--confirm", "--take-over")
        assert "base ledger" in report, report
        venue.stop_nodes(*venue.of("ledger"))
        # At this slot the base ledger carries less than the load, so a backlog lasts.
        venue.init("--slot-ms", 4000)
        venue.start_nodes(*venue.nodes)
        # Until now, a new id could be one of the gap's.
        time.sleep(10)

    def remember(self):
        venue = self.venue
        venue.ask("prove", "--account", TAKER, "--asset", 1, "--out", "proof.json", "--final")
        self.batch = venue.call(self.key, f"transactions/{self.last}")["batch"]
        self.expected = self.answers()
        codes = [answer.get("error") for answer in self.expected.values()]
        assert sorted(filter(None, codes)) == ["forbidden", "unauthenticated"] + ["unavailable"] * 5, codes

    def answers(self):
        calls = [(self.revoked, f"accounts/{TAKER}", None), (self.read_only, "transactions", payment(9))]
        for request in self.requests + self.lost:
            path = f"requests/{request['id']}" if "id" in request else "streams/{stream}/{first}".format(**request)
            calls += [(self.key, "transactions", request), (self.key, path, None)]
        paths = [f"accounts/{TAKER}/statement?to={self.last}", f"transactions/{self.last}", f"batches/{self.batch}"]
        calls += [(self.read_only, path, None) for path in [*paths, "streams/desk", "streams/file", "streams/closed"]]
        answers = {}
        for key, path, body in calls:
            answer = self.venue.call(key, path, body)
            answers[f"{path} {body}"] = {"error": answer["error"]["code"]} if "error" in answer else answer
        self.venue.ask("prove", "--account", TAKER, "--asset", 1, "--batch", self.batch, "--out", "again.json")
        answers["proof"] = json.loads(self.venue.dir.joinpath("again.json").read_text())
        answers["balances"] = self.venue.call(self.key, f"accounts/{TAKER}")["balances"]
        return answers

    def check(self):
        """The balances also show that no resend, and no second run of the file, has paid again."""
        self.venue.ask("verify", "proof.json")
        for program in (self.venue.driver, self.venue.program):
            self.submit_file(program)
        for question, answer in self.answers().items():
            expected = self.expected[question]
            assert includes(answer, expected), f"{question} got {expected}, and now gets {answer}"

    def renew_keys(self):
        """After a recovery every older key gets `recovered`, and only those that were in force can be renewed."""
        venue = self.venue
        venue.ask("keys", "approve")
        body = {"generation": venue.call(self.key, "streams/desk")["error"]["generation"]}
        assert "error" in venue.call(self.revoked, "keys/renew", body)
        self.key, self.read_only = (venue.call(key, "keys/renew", body)["key"] for key in (self.key, self.read_only))
        self.expected[f"accounts/{TAKER} None"] = {"error": "recovered"}
