#!/usr/bin/env python3
"""Times a back office's day through the commands, and then plain HTTP and gRPC calls, on a new venue for each size.

    benchmarks/interfaces.py target/release/keelhaul --sizes 100 1000000

A size is the number of accounts, of payments in each file, and of instructions that are still open at the close.
One account is in three payments of ten. Each line has a step's seconds, and the peak memory of its command in MiB.
"""

import json
import os
import random
import shlex
import subprocess
import time
from collections.abc import Iterable, Iterator
from itertools import chain
from pathlib import Path

from figures import in_brief, say
from venue import Venue, build, parser_of, require, scratch

DAY = "2027-01-14"
CASH, BOND, HOT = 1, 2, 1
RANGE_ACCOUNTS_MAX = 1000
HOT_SHARE = 0.3
COMMANDS = f"""
submit set-up.jsonl --stream set-up --strict
submit payments.jsonl --as 1 --stream json --strict
submit payments.csv --as 1 --stream csv --strict --results results.csv
submit instructions.csv --as 1 --stream instructions --strict
transfer --as 1 --from 1 --to 2 --amount '1.00 EUR'
balance --as 1 1 2 3
show reference P-7 --as 1
statement {HOT} --as 1 --out hot.csv
statement 7 --as 1 --out quiet.html
feed --as 1 --from 1 --to LAST
positions positions.csv --as 1
holders EUR holders.parquet
instruction summary --as 1
instruction list --as 1
close-day {DAY} --confirm
report {DAY} --as 1 --out report
export log log.jsonl
export legs legs.csv
"""


def write(path: Path, lines: Iterable[str]) -> None:
    with path.open("w") as file:
        file.writelines(line + "\n" for line in lines)


def set_up(accounts: int) -> Iterator[dict[str, object]]:
    yield {"op": "set_feature_level", "level": 4}
    yield {"op": "set_date", "date": DAY}
    yield {"op": "list_asset", "asset": CASH, "symbol": "EUR", "kind": "cash", "decimals": 2}
    for first in range(1, accounts + 1, RANGE_ACCOUNTS_MAX):
        run = {"first": first, "count": min(RANGE_ACCOUNTS_MAX, accounts + 1 - first)}
        yield {"op": "open_accounts", "broker": 1, **run}
        yield {"op": "issue", "asset": CASH, "amount": 10**11, **run}
    terms = {"cash": CASH, "issuer": HOT, "price": 10**6, "coupon_bps": 400, "frequency": 2, "maturity": "2037-03-04"}
    yield {"op": "list_asset", "asset": BOND, "symbol": "B37", "kind": "bond", **terms}


def write_files(folder: Path, size: int, draw: random.Random) -> None:
    """Nobody holds the bond and nobody both buys and sells it, so no instruction can settle."""

    def payments() -> Iterator[tuple[int, int, int]]:
        for _ in range(size):
            pair = draw.sample(range(HOT + 1, size + 1), 2)
            if draw.random() < HOT_SHARE:
                pair[draw.randrange(2)] = HOT
            yield pair[0], pair[1], draw.randrange(1, 10**5)

    def instruction(n: int) -> str:
        seller, buyer, lots = draw.randrange(2, size, 2), draw.randrange(3, size, 2), draw.randint(1, 99)
        return f"instruct,I-{n},{seller},{buyer},T-{n},B37,{lots}000.00,{lots}030.50,{DAY}"

    write(folder / "set-up.jsonl", (json.dumps({"by": 0} | line) for line in set_up(size)))
    transfer = {"op": "transfer", "by": 1, "asset": CASH}
    lines = (json.dumps(transfer | {"from": a, "to": b, "amount": amount}) for a, b, amount in payments())
    write(folder / "payments.jsonl", lines)
    rows = (f"transfer,P-{n},{a},{b},EUR,{amount / 100:.2f}" for n, (a, b, amount) in enumerate(payments()))
    write(folder / "payments.csv", chain(["op,reference,from,to,asset,amount"], rows))
    header = "op,reference,seller,buyer,common_ref,asset,quantity,cash_amount,settle_date"
    write(folder / "instructions.csv", chain([header], map(instruction, range(size))))


def timed(venue: Venue, line: str) -> None:
    words = shlex.split(line.replace("LAST", venue.status()["executed"]))
    command, began = [venue.program, *words, "--cluster", venue.dir / "cluster.json"], time.monotonic()
    child = venue.spawn(command, cwd=venue.work, stdout=subprocess.DEVNULL, stderr=None)
    _, status, usage = os.wait4(child.pid, 0)
    seen = {"s": round(time.monotonic() - began, 2), "MiB": usage.ru_maxrss >> 10}
    say(line, seen | ({"FAILED": os.waitstatus_to_exitcode(status)} if status else {}))


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("program", type=build, help="a program or a commit")
    parser.add_argument("--sizes", type=int, nargs="*", default=[100, 1_000_000])
    parser.add_argument("--rates", type=int, nargs="*", default=[1000, 100_000], help="of the plain calls")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    flags = parser.parse_args()
    for size in flags.sizes:
        print(f"size {size}, seed {flags.seed}", flush=True)
        with scratch() as work, Venue(flags.program, work) as venue:
            write_files(work, size, random.Random(flags.seed))
            venue.launch()
            for line in COMMANDS.strip().splitlines():
                timed(venue, line)
            with (work / "report/fails.csv").open() as fails:
                require(sum(1 for _ in fails) == 1 + size, "the report lacks some fails")
    for protocol in ("grpc", "http") if flags.rates else ():
        with scratch() as work, Venue(flags.program, work, None, ["--workload", "market"]) as venue:
            venue.launch()
            venue.load_book()
            for rate in flags.rates:
                pace = ["--rate", rate, "--seconds", 6, "--traffic-seed", flags.seed + rate]
                say(f"{protocol} {rate}", in_brief(venue.bench("--skip-setup", "--protocol", protocol, *pace)))


if __name__ == "__main__":
    main()
