"""A register on 64 executors, through losses of power, judged by the black box's model. These need root and Go."""

import itertools
import json
import random
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from brokers import Brokers, Request, code_of, last_seq, new_id, time_of_day, time_of_id
from fault_scenarios import deal_a_fault
from operator_steps import leader
from power_scenarios import lose_power, moved_to_disks
from venue import PRUNING, Venue, require, wait_for
from verdict import STATUS_OF_CODE

Json = dict[str, Any]

# There are few modules, since every executor compiles them all at each start, on the one machine.
SHAPE = ["--accounts=100000", "--brokers=200", "--modules=20"]
SHAPE += ["--phase-txs=30000", "--cycle-txs=40000", "--later-txs=15000"]
WAVE, WAVE_SECONDS, REQUEST_MAX = 2000, 0.4, 200
CLERKS_OPERATIONS = {"settle", "pay_holders", "fill_orders"}


class Market:
    """Sends a workload in waves. In each, the brokers work side by side, and each keeps its own order."""

    def __init__(self, brokers: Brokers, lines: Iterator[bytes]) -> None:
        self.brokers, self.lines = brokers, lines

    def send_a_wave(self) -> None:
        end, by_broker = time.monotonic() + WAVE_SECONDS, defaultdict(list)
        for tx in map(json.loads, itertools.islice(self.lines, WAVE)):
            by_broker[tx["by"]].append(tx)
        with ThreadPoolExecutor(16) as threads:
            list(threads.map(self.send, by_broker.values()))
        time.sleep(max(0, end - time.monotonic()))

    def send(self, txs: list[Json]) -> None:
        size, deadline = REQUEST_MAX, time.monotonic() + 150
        while txs:
            # From level 4 on, a `set_date` must begin its request.
            taken = [txs[0], *itertools.takewhile(lambda tx: tx["op"] != "set_date", txs[1:size])]
            self.brokers.requests.append(request := Request(txs[0]["by"], {"id": new_id()}, taken))
            if random.random() < 0.05:
                self.brokers.send_to_all(request)
            wait_for("a last answer", lambda request=request: self.is_settled_by_a_copy(request), 150)
            if request.acknowledgements():
                self.read_back(request.txs[0])
                txs = txs[len(taken) :]
            elif code_of(answer := request.copies[-1].body) == "too_large":
                size = answer["error"]["fits"]
            else:
                require(time.monotonic() < deadline, f"a broker is still refused: {answer}")
                time.sleep(0.2)

    def is_settled_by_a_copy(self, request: Request) -> bool:
        self.brokers.send(request)
        return not request.is_in_doubt()

    def read_back(self, tx: Json) -> None:
        if (account := tx.get("from", tx.get("seller", tx.get("account")))) and random.random() < 0.2:
            query = {"accounts": [account], "assets": sorted({1, tx.get("asset", 1)})}
            self.brokers.look("query", query, "/v1/query", query)


def is_logged_as(sent: Any, logged: Any) -> bool:
    """The log adds the fields that were left out, and quotes large numbers."""
    if isinstance(sent, dict):
        return all(name in logged and is_logged_as(value, logged[name]) for name, value in sent.items())
    if isinstance(sent, list):
        return len(sent) == len(logged) and all(map(is_logged_as, sent, logged))
    return str(sent) == str(logged)


def entries_through(venue: Venue, last: int) -> Iterator[Json]:
    seq = 1
    while seq <= last:
        path = f"/v1/log?from={seq}&limit={min(5000, last + 1 - seq)}"
        status, page = venue.get(path, gateway=random.choice(venue.gateways))
        require(status == 200 and page["entries"], f"the log from {seq} gave {page}")
        for entry in page["entries"]:
            require(int(entry["seq"]) == seq, f"the log has {entry['seq']} in place {seq}")
            seq += 1
            yield entry


def check_the_log(venue: Venue, brokers: Brokers, set_up: list[bytes], last: int) -> Counter[str]:
    """It has what was acknowledged, and beside that only the clerks' work. Writes it out, and counts what succeeded."""
    told, succeeded = {}, Counter()
    for request in brokers.requests:
        for copy in request.copies:
            code, age = code_of(copy.body), time_of_day(copy.answered) - time_of_id(request.reference["id"])
            is_due = copy.status in (0, 200, STATUS_OF_CODE.get(code)) or code == "too_large"
            require(is_due and copy.status != 409 and (code != "expired" or age > 60), f"a request got {copy}")
        for copy in request.acknowledgements():
            answered = zip(request.txs, copy.body["results"], strict=True)
            for seq, (tx, result) in enumerate(answered, request.first_seq()):
                claim = request.reference["id"], tx, result
                require(told.setdefault(seq, claim) == claim, f"{seq} was given to both {told[seq]} and {claim}")
    require(max(told) <= last, f"{max(told)} was acknowledged, and the log ends at {last}")
    with (
        open(venue.work / "log", "w") as log,
        open(venue.work / "shown.results", "w") as results,
        open(venue.work / "shown.legs", "w") as legs,
    ):
        for seq, entry in enumerate(entries_through(venue, last), 1):
            if seq in told:
                name, tx, result = told[seq]
                is_same = entry.get("id") == name and is_logged_as(tx, entry["tx"]) and is_logged_as(result, entry)
                require(is_same, f"{told[seq]} became {entry}")
            elif seq <= len(set_up):
                require(is_logged_as(json.loads(set_up[seq - 1]), entry["tx"]), f"{set_up[seq - 1]} became {entry}")
            else:
                is_routine = entry["tx"]["op"] in CLERKS_OPERATIONS and entry["tx"]["by"] == 0
                require(is_routine and entry.get("stream") == "keelhaul-clerks", f"nobody was told of {entry}")
            succeeded[entry["tx"]["op"]] += entry["status"] == "ok"
            print(json.dumps(entry["tx"]), file=log)
            print(seq, entry["status"], entry["amount"], file=results)
            for leg in entry.get("legs", []):
                sides = ["-" if leg.get(side) is None else leg[side] for side in ("from", "to")]
                print(seq, leg["kind"], *sides, leg["asset"], leg["amount"], file=legs)
    return succeeded


def check_order_and_reads(brokers: Brokers, legs: Path, last: int) -> None:
    reads = [(query, read) for _, query, read in brokers.reads if read.status == 200]
    for _, query, read in brokers.reads:
        require(read.status in (0, 200, 429, 503), f"{query} got {read}")
    moments = [(read.sent, "began", int(read.body["seq"])) for _, read in reads]
    for request in filter(Request.acknowledgements, brokers.requests):
        moments.append((min(copy.sent for copy in request.copies), "began", request.first_seq() - 1))
        moments += [(copy.answered, "told", last_seq(copy)) for copy in request.acknowledgements()]
    acknowledged = 0
    for _, kind, seq in sorted(moments):
        require(kind == "told" or acknowledged <= seq <= last, f"a call saw {seq}, but {acknowledged} was told")
        if kind == "told":
            acknowledged = max(acknowledged, seq)

    balances, rows = Counter(), map(str.split, legs.read_text().splitlines())
    row = next(rows)
    for query, read in sorted(reads, key=lambda it: int(it[1].body["seq"])):
        while row and int(row[0]) <= int(read.body["seq"]):
            _, _, giver, taker, asset, amount = row
            balances[giver, asset] -= int(amount)
            balances[taker, asset] += int(amount)
            row = next(rows, None)
        account = str(query["accounts"][0])
        true = {asset: str(balances[account, asset]) for asset in map(str, query["assets"]) if balances[account, asset]}
        require(read.body["accounts"][0]["balances"] == true, f"{query} gave {read.body}, and not {true}")


def export_at_rest(venue: Venue) -> int | None:
    """Gives the last transaction, unless a clerk has added one meanwhile."""
    last = venue.wait_settled()
    for name in ("balances", "reserved"):
        venue.client("export", name, venue.work / f"shown.{name}")
    (venue.work / "audit").write_text(venue.client("audit", "--json"))
    return last if venue.stage("sequenced") == last else None


def judge_by_the_model(venue: Venue, brokers: Brokers, set_up: list[bytes]) -> Counter[str]:
    last, log = wait_for("the clerks to rest", lambda: export_at_rest(venue), 200), venue.work / "log"
    succeeded = check_the_log(venue, brokers, set_up, last)
    venue.stop()
    subprocess.run(["go", "run", "./model/replay", log], cwd=Path(__file__).parents[1] / "black-box", check=True)
    for name in ("results", "legs", "balances", "reserved"):
        with open(venue.work / f"shown.{name}") as shown, open(venue.work / f"log.{name}") as true:
            for one, other in itertools.zip_longest(shown, true):
                require(one == other, f"the venue's {name} have {one!r}, and the model's {other!r}")
    check_order_and_reads(brokers, venue.work / "log.legs", last)
    audit = json.loads((venue.work / "audit").read_text())
    is_posted = int(audit["transactions"]) == last and audit["root"] in venue.run("replay", log).stdout
    require(is_posted, f"the ledger has {audit}, which is not the replay of {last} transactions")
    venue.note(f"these succeeded: {succeeded}")
    return succeeded


def trade_through_faults(venue: Venue, brokers: Brokers, chance: random.Random, workload: str) -> Counter[str]:
    command = [venue.program, "workload", workload, *SHAPE, f"--seed={chance.randrange(1 << 32)}"]
    set_up = subprocess.check_output([*command, "--txs=0"]).splitlines(keepends=True)
    (venue.work / "set-up").write_bytes(b"".join(set_up))
    venue.executors = 64
    venue.up(PRUNING)
    venue.client("submit", venue.work / "set-up", "--stream", "register")
    with (
        moved_to_disks(venue, "sequencer", "archive", "ledger", "referee") as disks,
        subprocess.Popen([*command, "--txs=100000000"], stdout=subprocess.PIPE) as source,
    ):
        brokers.also(Market(brokers, itertools.islice(source.stdout, len(set_up), None)).send_a_wave)
        for kind in chance.sample(["all", "all", "sequencer", "archive", "some", "some", *["other"] * 6], 12):
            brokers.wait_for_more(chance.randrange(5000, 25_000))
            if kind == "other":
                deal_a_fault(venue, brokers, chance)
                continue
            names = [*venue.nodes, "store"] if kind == "all" else venue.named(kind)
            if kind == "some":
                names = [leader(venue), *chance.sample(venue.named("executor"), 20)]
                names += [chance.choice(venue.named(role)) for role in ("archive", "ledger", "resolver", "clerk")]
            lose_power(venue, disks, names)
            venue.start()
            venue.wait_healthy()
        brokers.stop()
        lose_power(venue, disks, [*venue.nodes, "store"])
        venue.start()
        venue.wait_healthy()
        return judge_by_the_model(venue, brokers, set_up)


def national_loses_power(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    succeeded = trade_through_faults(venue, brokers, chance, "national")
    require(all(succeeded[op] for op in ("trade", "atomic", "subscribe")), f"too little has succeeded: {succeeded}")


def depository_loses_power(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    succeeded = trade_through_faults(venue, brokers, chance, "depository")
    require(all(succeeded[op] for op in {*CLERKS_OPERATIONS, "capture"}), f"too little has succeeded: {succeeded}")


SCENARIOS = [national_loses_power, depository_loses_power]
