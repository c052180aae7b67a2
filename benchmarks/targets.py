#!/usr/bin/env python3
"""Offers a target's load to some programs or commits in turn, and prints the latencies and each role's busiest thread.

    benchmarks/targets.py national 998d44d5 target/release/keelhaul
    benchmarks/targets.py market HEAD~1 HEAD 'HEAD --set resolver.cross_check=false'
    benchmarks/targets.py depository target/release/keelhaul --rate 100000 --rounds 1 --check

    national     300,000 a second for a minute on 30,000,000 accounts, with reads, statements and feeds
    depository   the same, with instructions, pledges, orders and coupons at feature level 4
    market       80,000 a second on 3,000,000 accounts

Each run starts from a copy of a loaded book, which is kept in --books for the next time. Delete it to load it afresh.
The versions of a round get the same traffic, and take turns at going first. Every run's key figures come last.
"""

import json
import random
import shlex
from functools import partial
from pathlib import Path
from typing import NamedTuple

from figures import key_figures, print_in_full, say
from venue import REPOSITORY, build, from_kept_book, parser_of, words


class Target(NamedTuple):
    accounts: int
    brokers: int
    rate: int
    seconds: int


TARGETS = {
    "national": Target(30_000_000, 3000, 300_000, 60),
    "depository": Target(30_000_000, 3000, 300_000, 60),
    "market": Target(3_000_000, 200, 80_000, 30),
}
# A burst comes on top of the day's traffic, so that is what warms the venue up.
WARM_UP_RATE_MAX = 100_000


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("workload", choices=TARGETS)
    parser.add_argument("versions", nargs="+", help="a program or a commit, and then any flags for `keelhaul up`")
    parser.add_argument("--driver", help="the program or commit that makes the load [default: the last version]")
    for name in Target._fields:
        parser.add_argument(f"--{name}", type=int, help="in place of the target's")
    parser.add_argument("--warm-up", type=int, default=10, metavar="SECONDS")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, help="of the first round's traffic [default: a new one]")
    parser.add_argument("--book-seed", type=int, default=1)
    parser.add_argument("--books", type=Path, default=REPOSITORY / "target/books", metavar="FOLDER")
    parser.add_argument("--check", action="store_true", help="hold the last round to serial execution")
    parser.add_argument("--bench", type=words, default=[], metavar="FLAGS", help="for `keelhaul bench`")
    parser.add_argument("--json", type=Path, metavar="FILE", help="to add each run's whole report to")
    flags = parser.parse_args()
    given = {name: vars(flags)[name] for name in Target._fields if vars(flags)[name]}
    target = TARGETS[flags.workload]._replace(**given)
    workload = ["--workload", flags.workload, "--accounts", target.accounts, "--brokers", target.brokers]
    workload += ["--seed", flags.book_seed, *flags.bench]
    pace = ["--rate", target.rate, "--seconds", target.seconds]
    pace += ["--warm-up", flags.warm_up, "--warm-up-rate", min(target.rate, WARM_UP_RATE_MAX)]
    programs = {version: build(shlex.split(version)[0]) for version in flags.versions}
    driver = build(flags.driver) if flags.driver else programs[flags.versions[-1]]
    first_seed, runs = random.randrange(10**6) if flags.seed is None else flags.seed, []
    for turn in range(flags.rounds):
        load = [*pace, "--traffic-seed", first_seed + turn, *["--check"] * (flags.check and turn == flags.rounds - 1)]
        for version in flags.versions[:: -1 if turn % 2 else 1]:
            up_flags = ["--tls", "--brokers", target.brokers, *shlex.split(version)[1:]]
            with from_kept_book(flags.books, programs[version], driver, up_flags, workload) as venue:
                report = venue.offer(load, partial(venue.watch_lags, flags.warm_up + target.seconds - 1), 0)
            print_in_full(f"{version}, {flags.workload} at {target.rate}/s, seed {first_seed + turn}", report)
            runs.append((version, report))
            if flags.json:
                with flags.json.open("a") as file:
                    print(json.dumps({"version": version, "workload": flags.workload} | report), file=file)
    for version, report in sorted(runs, key=lambda run: flags.versions.index(run[0])):
        say(version, key_figures(report))


if __name__ == "__main__":
    main()
