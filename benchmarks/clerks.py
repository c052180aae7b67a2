#!/usr/bin/env python3
"""Times the clerks over a large coupon, an allotment, and instructions that fall due at once, beside `national`'s load.

    benchmarks/clerks.py target/release/keelhaul --accounts 30000000
    benchmarks/clerks.py target/release/keelhaul --accounts 200000000 --seconds 60 60 180

A tenth of the book's accounts hold the bond, in runs from all over it. Half as many have an order, or sell the bond to
another holder. Each case begins two seconds into its load, and prints a line. If it ends before the load does,
`worst_second_p99_ms` says more than `p99_ms`.
"""

import json
import random
import shlex
import subprocess
import time
from array import array
from collections.abc import Iterable, Iterator
from itertools import islice

from figures import Json, in_brief, say
from venue import QUIET, Venue, build, parser_of, scratch, wait_for

# The workload leaves the lowest ids free.
CASH, BOND, NEW_BOND, ISSUER = 1, 2, 3, 1
TODAY, TOMORROW = "2027-01-04", "2027-01-05"
FILE_LINES = 1_000_000
TOTALS = {"coupon": "holders", "allotment": "orders", "instructions": "settled"}

Line = dict[str, object]


def submit(venue: Venue, lines: Iterable[Line]) -> None:
    path, results, rest = venue.dir / "lines.jsonl", venue.dir / "results", iter(lines)
    while text := "".join(json.dumps({"by": 0} | line) + "\n" for line in islice(rest, FILE_LINES)):
        path.write_text(text)
        command = [venue.driver, "submit", "--cluster", venue.dir / "cluster.json", path, "--results", results]
        subprocess.run([*command, "--stream", str(time.time_ns()), "--for", "0"], check=True, stdout=subprocess.DEVNULL)
        if results.read_text().count("ok") != text.count("\n"):
            raise RuntimeError(f"some lines failed, of those from {text[:200]}")


def holders_runs(venue: Venue, accounts: int, holders: int) -> Iterator[tuple[int, int]]:
    """The first runs of accounts that the workload opens, which it does in no order."""
    command = [venue.driver, "workload", *venue.workload[1:], "--txs", 0]
    setup = venue.spawn(command, stdout=subprocess.PIPE, text=True)
    for line in setup.stdout:
        if '"open_accounts"' in line and (run := json.loads(line)).get("class", 0) == 0:
            count = min(run.get("count", 1), holders)
            yield run["first"], count
            holders -= count
            if holders == 0:
                return setup.terminate()
    raise ValueError(f"{accounts} accounts are too few for so many holders")


def funding(runs: list[tuple[int, int]]) -> Iterator[Line]:
    yield {"op": "set_feature_level", "level": 2}
    yield {"op": "open_accounts", "first": ISSUER, "broker": 1}
    yield {"op": "issue", "asset": CASH, "first": ISSUER, "amount": 10**15}
    terms = {"kind": "bond", "cash": CASH, "issuer": ISSUER, "price": 10**6, "band_bps": 100, "fee_bps": 1}
    for asset in (BOND, NEW_BOND):
        coupon = {"coupon_bps": 400, "frequency": 2, "maturity": "2037-01-04"}
        yield {"op": "list_asset", "asset": asset, "symbol": f"RETAIL-{asset}", **terms, **coupon}
    yield {"op": "set_asset", "asset": NEW_BOND, "forward": True}
    for first, count in runs:
        for asset in (BOND, CASH):
            yield {"op": "issue", "asset": asset, "first": first, "count": count, "amount": 10**7}


def case(name: str, holders: "array[int]", count: int, draw: random.Random) -> tuple[Iterable[Line], list[Line]]:
    """What prepares a case, and what sets the clerks to work."""
    if name == "coupon":
        announcement = {"op": "announce", "asset": BOND, "record_date": TODAY}
        return [], [announcement, {"op": "declare", "asset": BOND, "rate": 2 * 10**10}]
    places = draw.sample(range(len(holders)), count)
    if name == "allotment":
        order = {"op": "order", "asset": NEW_BOND}
        orders = (order | {"account": holders[at], "cash_amount": draw.randint(1, 99) * 1000} for at in places)
        strike = {"op": "strike", "asset": NEW_BOND, "price": 995_000, "fill_ppm": 400_000}
        return orders, [{"op": "cut_off", "asset": NEW_BOND}, strike]

    def instruction(at: int) -> Line:
        buyer, lots = holders[(at + draw.randrange(1, len(holders))) % len(holders)], draw.randint(1, 99)
        deal = {"asset": BOND, "quantity": lots * 1000, "cash_amount": lots * 1003, "settle_date": TOMORROW}
        return {"op": "instruct", "seller": holders[at], "buyer": buyer, "ref": at, **deal}

    return map(instruction, places), [{"op": "set_date", "date": TOMORROW}]


def run(venue: Venue, name: str, count: int, start: list[Line], rate: int, seconds: int) -> Json:
    before = {it: venue.clerks_total(it) for it in (TOTALS[name], "transactions", "failed", "refused", "overtaken")}

    def set_to_work() -> Json:
        began = time.monotonic()
        submit(venue, start)
        wait_for(name, lambda: venue.clerks_total(TOTALS[name]) - before[TOTALS[name]] >= count, 1800, 0.1)
        return {"took_s": round(time.monotonic() - began, 1)}

    report = venue.offer(["--rate", rate, "--seconds", seconds, "--warm-up", 2], set_to_work, 2)
    seen = {name: report[name] for name in ("took_s", "worst_second_p99_ms")} | in_brief(report)
    return seen | {f"clerks_{it}": venue.clerks_total(it) - earlier for it, earlier in before.items()}


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("program", help="a program or a commit")
    parser.add_argument("--accounts", type=int, default=30_000_000)
    parser.add_argument("--holders", type=int, help="[default: a tenth of the accounts]")
    parser.add_argument("--orders", type=int, help="[default: half of the holders]")
    parser.add_argument("--instructions", type=int, help="[default: half of the holders]")
    parser.add_argument("--cases", nargs="+", choices=TOTALS, default=list(TOTALS))
    parser.add_argument("--seconds", type=int, nargs=3, default=[10, 10, 25], help="of each case's load")
    parser.add_argument("--rate", type=int, default=100_000)
    parser.add_argument("--brokers", type=int, default=3000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--up", default="", metavar="FLAGS", help="for `keelhaul up`, as in --up='--archives 1'")
    parser.add_argument("--check", action="store_true", help="end by holding the whole log to serial execution")
    flags = parser.parse_args()
    holder_count = flags.holders or flags.accounts // 10
    counts = (holder_count, flags.orders or holder_count // 2, flags.instructions or holder_count // 2)
    workload = ["--workload", "national", "--accounts", flags.accounts, "--brokers", flags.brokers]
    draw = random.Random(flags.seed)
    with scratch() as work, Venue(build(flags.program), work, None, [*workload, "--seed", flags.seed]) as venue:
        venue.launch("--brokers", flags.brokers, *shlex.split(flags.up))
        venue.load_book()
        runs = list(holders_runs(venue, flags.accounts, holder_count))
        holders = array("I", (account for first, count in runs for account in range(first, first + count)))
        submit(venue, funding(runs))
        for name, count, seconds in zip(TOTALS, counts, flags.seconds, strict=True):
            if name in flags.cases:
                preparation, start = case(name, holders, count, draw)
                submit(venue, preparation)
                venue.await_new_root()
                say(name, run(venue, name, count, start, flags.rate, seconds))
        report = venue.bench("--rate", flags.rate, "--seconds", min(flags.seconds), "--skip-setup")
        say("the load alone", {"worst_second_p99_ms": report["worst_second_p99_ms"]} | in_brief(report))
        if flags.check:
            say("check", in_brief(venue.bench("--rate", 1000, "--seconds", 1, "--skip-setup", "--check", *QUIET)))


if __name__ == "__main__":
    main()
