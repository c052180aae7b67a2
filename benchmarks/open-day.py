#!/usr/bin/env python3
"""How long `open-day` takes among many bonds, and what brokers notice of it. It checks what each bond was declared."""

import argparse
import json
import subprocess
import time
from collections.abc import Iterator
from datetime import date, timedelta
from typing import Any

from venue import Venue, build

FIRST_BOND, HOLDER, ISSUERS = 1_000_000, 5_000_000, 1_000
TODAY = date(2027, 1, 4)
# Each bond pays 6% a year, monthly, on one of 20 days.
HOLDING, COUPON, DAYS = 1_000_000, 5_000, 20


def book(bonds: int) -> Iterator[dict[str, Any]]:
    yield {"op": "set_feature_level", "level": 4}
    yield {"op": "open_accounts", "first": HOLDER, "broker": 1}
    yield {"op": "open_accounts", "first": HOLDER + 1, "count": ISSUERS, "broker": 2}
    yield {"op": "issue", "asset": 1, "first": HOLDER + 1, "count": ISSUERS, "amount": 10**9}
    for number in range(bonds):
        asset, issuer = FIRST_BOND + number, HOLDER + 1 + number // DAYS % ISSUERS
        terms = {"price": 10**6, "coupon_bps": 600, "frequency": 12, "maturity": f"2040-01-{5 + number % DAYS:02}"}
        terms |= {"symbol": f"BOND-{asset}", "kind": "bond", "cash": 1, "issuer": issuer}
        yield {"op": "list_asset", "asset": asset, **terms}
        yield {"op": "issue", "asset": asset, "first": HOLDER, "amount": HOLDING}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version", help="a program or a commit")
    parser.add_argument("--bonds", type=int, default=1_000_000)
    parser.add_argument("--rate", type=int, default=10_000, help="brokers' transactions a second")
    parser.add_argument("--clerks", default="2", help="with 0, nothing that is declared is paid")
    args = parser.parse_args()
    program = build(args.version)
    flags = ["--executors", "2", "--clerks", args.clerks]
    with Venue(program, program, flags, ["--workload", "plain", "--accounts", 20_000]) as venue:

        def run(*words: object) -> bytes:
            began = time.monotonic()
            done = subprocess.run([program, *map(str, words), "--cluster", venue.manifest], stdout=subprocess.PIPE)
            # The issuer of the traffic's own bonds need not have the cash for them.
            assert done.returncode in (0, 2)
            print(f"{time.monotonic() - began:5.1f} s:", *words, flush=True)
            return done.stdout

        venue.bench("--rate", 1, "--seconds", 1)
        with open(file := venue.dir / "bonds.jsonl", "w") as lines:
            lines.writelines(json.dumps(line | {"by": 0}) + "\n" for line in book(args.bonds))
        run("submit", file, "--stream", "bonds")
        run("activate", 4, "--out", tracks := venue.dir / "track.jsonl")
        run("submit", tracks, "--stream", "tracks")
        run("open-day", TODAY + timedelta(1))
        for days_on, days_due in [(1, 1), (1, 0), (4, 3)]:
            load = venue.start_bench("--rate", args.rate, "--seconds", 15, "--skip-setup")
            plan = json.loads(run("open-day", TODAY + timedelta(days_on), "--confirm", "--json"))
            payments = plan["payments"]
            print("states:", {it["state"] for it in payments}, "short:", [it["issuer"] for it in plan["short"]])
            due = [("declared", str(COUPON))] * (args.bonds // DAYS * days_due)
            assert [(it["state"], it["amount"]) for it in payments if it["asset"] >= FIRST_BOND] == due
            report = json.loads(load.communicate()[0])
            print(f"{len(due)} declared;", {name: report[name] for name in ("p99_ms", "max_ms", "refused")}, flush=True)


if __name__ == "__main__":
    main()
