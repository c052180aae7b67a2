"""What the release in `KEELHAUL_OLDER` executed is read through this one. These need Go, and one root."""

import csv
import http.client
import itertools
import json
import os
import random
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

from brokers import Brokers, new_id
from upgrade_scenarios import is_0_4
from venue import PRUNING, Venue, require, wait_for

Json = dict[str, Any]

# The venue, three brokers that trade, and one that only holds.
READERS = (0, 1, 2, 4, 9)
DAYS = ("2027-01-04", "2027-01-05", "2027-01-06")


class Leg(NamedTuple):
    seq: int
    kind: str
    giver: int | None
    taker: int | None
    asset: int
    amount: int

    def lines(self) -> Iterator[tuple[int, int]]:
        sides = (self.giver, -self.amount), (self.taker, self.amount)
        return ((account, change) for account, change in sides if account is not None)


def account_in(text: str) -> int | None:
    return int(text) if text.isdigit() else None


class Serial:
    """The log, as the black box's model executes it. No account of this workload changes its broker."""

    def __init__(self, venue: Venue) -> None:
        venue.client("export", "log", log := venue.work / "log")
        subprocess.run(["go", "run", "./model/replay", log], cwd=Path(__file__).parents[1] / "black-box", check=True)
        self.txs = [json.loads(line) for line in log.read_text().splitlines()]
        self.results = [line.split()[1:] for line in Path(f"{log}.results").read_text().splitlines()]
        self.legs = [
            Leg(int(seq), kind, account_in(giver), account_in(taker), int(asset), int(amount))
            for seq, kind, giver, taker, asset, amount in map(str.split, Path(f"{log}.legs").read_text().splitlines())
        ]
        self.assets = {tx["symbol"]: tx["asset"] for tx in self.txs if tx["op"] == "list_asset"}
        openings = [tx for tx in self.txs if tx["op"] == "open_accounts"]
        self.brokers = {tx["first"] + place: tx["broker"] for tx in openings for place in range(tx["count"])}
        self.lines = defaultdict(list)
        for leg in self.legs:
            for account, change in leg.lines():
                self.lines[account].append((leg.seq, leg.asset, change))

    def carries(self, broker: int, account: int | None) -> bool:
        return broker == 0 or self.brokers.get(account) == broker

    def legs_of(self, broker: int) -> list[Leg]:
        return [leg for leg in self.legs if self.carries(broker, leg.giver) or self.carries(broker, leg.taker)]

    def balances(self, account: int, last: int) -> dict[int, int]:
        sums = Counter()
        for seq, asset, change in self.lines[account]:
            sums[asset] += change * (seq <= last)
        return {asset: amount for asset, amount in sums.items() if amount}

    def close_of(self, day: str) -> int:
        return next(place for place, tx in enumerate(self.txs) if tx["op"] == "set_date" and tx["date"] > day)


def feed_by_command(venue: Venue, broker: int, last: int) -> list[Json]:
    return list(map(json.loads, venue.client("feed", "--as", broker, "--from", 1, "--to", last).splitlines()))


def feed_by_events(venue: Venue, broker: int, last: int) -> list[Json]:
    connection, entries = http.client.HTTPConnection(venue.gateways[1].removeprefix("http://"), timeout=30), []
    connection.request("GET", "/v1/feed?from=1", headers={"Authorization": f"Bearer {venue.keys[str(broker)]}"})
    for line in connection.getresponse():
        if line.startswith(b"data: "):
            entries.append(json.loads(line[6:]))
        if entries and int(entries[-1]["seq"]) > last or line.startswith(b": next ") and int(line[7:]) > last:
            connection.close()
            return [entry for entry in entries if int(entry["seq"]) <= last]
    return require(False, f"the events of broker {broker} ended with {line}")


def check_feed(serial: Serial, broker: int, entries: list[Json], older: list[Json]) -> None:
    seqs, about = [int(entry["seq"]) for entry in entries], f"the feed of broker {broker}"
    require(seqs == sorted(set(seqs)), f"{about} repeats or reorders")
    older_seqs = [int(entry["seq"]) for entry in older]
    require(seqs[: len(older)] == older_seqs, f"{about} differs at {sorted(set(seqs) ^ set(older_seqs))[:5]}")
    own = {seq for seq, tx in enumerate(serial.txs, 1) if tx["by"] == broker != 0}
    require(own <= set(seqs), f"{about} lacks {sorted(own - set(seqs))[:5]}")
    shown = [
        Leg(seq, leg["kind"], leg.get("from"), leg.get("to"), leg["asset"], int(leg["amount"]))
        for seq, entry in zip(seqs, entries)
        for leg in entry.get("legs", [])
    ]
    require(not Counter(shown) - Counter(serial.legs), f"{about} invents a leg")
    on_own = [leg for leg in shown if serial.carries(broker, leg.giver) or serial.carries(broker, leg.taker)]
    require(on_own == serial.legs_of(broker), f"{about} errs in {list(set(on_own) ^ set(serial.legs_of(broker)))[:3]}")
    for seq, entry in zip(seqs, entries):
        status, amount = serial.results[seq - 1]
        is_true = entry["status"] == status and (seq not in own or entry["amount"] == amount)
        require(is_true and entry["tx"]["op"] == serial.txs[seq - 1]["op"], f"{about} has {entry}")
    for new, old in zip(entries, older):
        require(new.get("legs") == old.get("legs"), f"{about} had {old}, and has {new}")


def check_statement(venue: Venue, serial: Serial, account: int, first: int, last: int) -> None:
    flags = ["--as", serial.brokers.get(account, 0), "--from", first, "--to", last, "--json"]
    page = json.loads(venue.client("statement", account, *flags))
    lines = [(int(line["seq"]), line["asset"], int(line["amount"])) for line in page["lines"]]
    require(lines == [it for it in serial.lines[account] if first <= it[0] <= last], f"false lines of {account}")
    for name, seq in (("opening", first - 1), ("closing", last)):
        shown = {int(asset): int(amount) for asset, amount in page[name].items() if int(amount)}
        require(shown == serial.balances(account, seq), f"a false {name} of {account}, from {first} to {last}")


def check_report(venue: Venue, serial: Serial, broker: int, day: str) -> None:
    folder, about = venue.work / f"report-{broker}-{day}", f"broker {broker}'s report of {day}"
    done = venue.run("report", day, "--out", folder, "--as", broker, "--cluster", venue.dir / "cluster.json")
    # The older release recorded no fails.
    require(done.returncode in (0, 2), f"{about} failed: {done.stderr}")

    def rows(name: str) -> Iterator[Json]:
        with open(folder / name, encoding="utf-8-sig", newline="") as file:
            for row in csv.DictReader(file):
                amount = row.get("amount", row.get("net")).removesuffix(" smallest units").removeprefix("'")
                yield {**row, "asset": serial.assets[row["asset"]], "amount": int(amount)}

    last = serial.close_of(day)
    before = serial.close_of(DAYS[DAYS.index(day) - 1]) if day != DAYS[0] else 0
    accounts = [account for account in list(serial.lines) if serial.carries(broker, account)]
    true = {(it, asset): amount for it in accounts for asset, amount in serial.balances(it, last).items()}
    shown = [((int(row["account"]), row["asset"]), row["amount"]) for row in rows("positions.csv")]
    require(sorted(shown) == sorted(true.items()), f"{about} has false positions")
    legs, net = [leg for leg in serial.legs_of(broker) if before < leg.seq <= last], Counter()
    for leg in legs:
        net[leg.asset] += sum(change for account, change in leg.lines() if serial.carries(broker, account))
    for row in rows("settled.csv"):
        net[row["asset"]] -= row["amount"]
    require(not any(net.values()), f"{about} has false totals: {+net} {-net}")
    paid = [
        Leg(int(row["seq"]), row["kind"], account_in(row["from"]), account_in(row["to"]), row["asset"], row["amount"])
        for row in rows("payments.csv")
    ]
    require(not Counter(paid) - Counter(legs), f"{about} invents a payment")
    due = [leg for leg in legs if (leg.kind, leg.asset) == ("delivery", 1) or leg.kind == "payout"]
    require(due or broker > 1, f"{about} has no payment to check")
    require(not Counter(due) - Counter(paid), f"{about} lacks a payment")


def trade(venue: Venue, seconds: int, *flags: str) -> None:
    workload = ["market"] if is_0_4(venue) else ["depository", "--cycle-txs", 4000, "--later-txs", 2000]
    load = ["--accounts", 3000, "--brokers", 10, "--rate", 2000, "--seconds", seconds, "--reads", 10]
    venue.client("bench", "--workload", *workload, *load, *flags)


def rest(venue: Venue, stage: str) -> int:
    def last() -> int | None:
        settled = venue.wait_settled(stage)
        time.sleep(2)
        return settled if settled == venue.stage("sequenced") else None

    return wait_for("the clerks to rest", last, 200)


def open_day(venue: Venue, day: str) -> None:
    status, answer = venue.get("/v1/transactions", body={"id": new_id(), "txs": [{"op": "set_date", "date": day}]})
    require(status == 200 and answer["results"][0]["status"] == "ok", f"set_date gave {answer}")


@contextmanager
def unwritable(folder: Path) -> Iterator[None]:
    folder.mkdir(exist_ok=True)
    subprocess.run(["mount", "--bind", "--read-only", folder, folder], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


def upgrade_and_read(venue: Venue, program: str, chance: random.Random, stage: str) -> None:
    """The older release runs a day and a half until all has reached `stage`, and the newer one pays a little more."""
    trade(venue, 8)
    open_day(venue, DAYS[1])
    trade(venue, 4, "--skip-setup")
    old_end, needs_migration = rest(venue, stage), is_0_4(venue)
    older = {broker: feed_by_command(venue, broker, old_end) for broker in READERS}
    venue.stop()
    venue.program = program
    if needs_migration:
        venue.succeed("recover", "--dir", venue.dir, "--confirm", "--folders", "current")
    venue.up(PRUNING)
    cash = [{**entry["tx"], "asset": 1, "amount": 1} for entry in older[0] if entry["tx"]["op"] == "transfer"]
    require(venue.get("/v1/transactions", body={"id": new_id(), "txs": cash[:2000]})[0] == 200, "no payments")
    last, serial = rest(venue, "executed"), Serial(venue)
    require(len(serial.txs) == last > old_end, f"the log has {len(serial.txs)} transactions, and not {last}")
    for broker, feed in itertools.product(READERS, (feed_by_command, feed_by_events)):
        check_feed(serial, broker, feed(venue, broker, last), older[broker])
    issuers = {tx["issuer"] for tx in serial.txs if tx["op"] == "list_asset" and "issuer" in tx}
    busiest = sorted(serial.lines, key=lambda account: -len(serial.lines[account]))
    for account in {*busiest[:10], *sorted(issuers)[:5], *chance.sample(busiest, 20)}:
        check_statement(venue, serial, account, 1, last)
        check_statement(venue, serial, account, *sorted(chance.sample(range(1, last + 1), 2)))


def check_reports(venue: Venue) -> None:
    open_day(venue, DAYS[2])
    serial = Serial(venue)
    for broker, day in itertools.product(READERS, DAYS[:2]):
        check_report(venue, serial, broker, day)


def old_book_read_from_the_store(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    program, venue.program = venue.program, os.environ["KEELHAUL_OLDER"]
    venue.up(PRUNING)
    upgrade_and_read(venue, program, chance, "stored")
    check_reports(venue)


def old_book_read_from_the_archives(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """The store takes no table until the reports are due, so all else is read from the older release's blocks."""
    program, venue.program = venue.program, os.environ["KEELHAUL_OLDER"]
    venue.up(PRUNING)
    with unwritable(venue.store / "transactions"):
        upgrade_and_read(venue, program, chance, "executed")
        require(not venue.objects("transactions"), "some was read from the store")
    check_reports(venue)


SCENARIOS = [old_book_read_from_the_store, old_book_read_from_the_archives]
if "KEELHAUL_OLDER" not in os.environ:
    SCENARIOS.clear()
