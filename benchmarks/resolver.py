#!/usr/bin/env python3
"""Drives one resolver through its real sockets, with reads, and prints its capacity and its latency at some rates.

    benchmarks/resolver.py national HEAD --accounts 200000000 --rates 1200000
    cargo build --release -p keelhaul -p keelhaul-stand-ins
    benchmarks/resolver.py depository target/release/keelhaul --rates 100000 0.8x --check

The resolver has its own cores. The executors are real too, as rules run on them, and share the other cores with
`keelhaul-stand-ins`, which plays the sequencer, the gateways and the archives. That program must be of the same commit.
The book is loaded through the log once, for all the rates. Key figures come last.
"""

import json
import random
import subprocess

from figures import key_figures, print_in_full, say
from machines import divide_cores, on
from venue import Venue, build, parser_of, require, scratch, words


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("workload")
    parser.add_argument("version", help="a program or a commit")
    parser.add_argument("--accounts", type=int, default=30_000_000)
    parser.add_argument("--brokers", type=int, default=3000)
    parser.add_argument("--cores", type=int, default=16, help="the resolver's")
    parser.add_argument("--executors", type=int, default=4)
    parser.add_argument("--in-flight", type=int, default=20_000, help="for the capacity")
    parser.add_argument("--rates", nargs="*", default=["0.8x"], help="each a number, or a multiple of the capacity")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--warm-up", type=int, default=5, metavar="SECONDS")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the traffic [default: a new one]")
    parser.add_argument("--check", action="store_true", help="hold every result to serial execution")
    parser.add_argument("--init", type=words, default=[], metavar="FLAGS", help="for `keelhaul init`")
    parser.add_argument("--load", type=words, default=[], metavar="FLAGS", help="for `keelhaul-stand-ins`")
    flags = parser.parse_args()
    program, stand_ins = build(flags.version), build(flags.version, "keelhaul-stand-ins")
    [own] = divide_cores([(flags.cores, ["resolver-0"])])
    with scratch() as work, Venue(program, work) as venue:
        nodes = f"127.0.0.1 gateway*2 sequencer resolver executor*{flags.executors} archive*3 poster ledger"
        plan = ["--tls", "--brokers", flags.brokers, "--store", f"file://{work}/store", *flags.init]
        made = venue.try_init(nodes, *plan)
        require(made.returncode == 0, made.stderr)
        load = ["--dir", venue.dir, "--workload", flags.workload, "--accounts", flags.accounts]
        load += ["--brokers", flags.brokers, "--traffic-seed", flags.seed, "--in-flight", flags.in_flight]
        load += ["--seconds", flags.seconds, "--warm-up", flags.warm_up, *["--check"] * flags.check, *flags.load]
        load += [word for rate in flags.rates for word in ("--rate", rate)]
        driver = venue.spawn([stand_ins, *load], stdout=subprocess.PIPE, stderr=None)
        venue.start(*venue.named("executor"))
        with on(own):
            venue.start(*own.nodes)
        runs = []
        for title, line in zip(["capacity", *flags.rates], driver.stdout):
            runs.append((title, json.loads(line)))
            print_in_full(f"{title}, seed {runs[-1][1]['traffic_seed']}", runs[-1][1])
        for line in driver.stdout:
            say("equal to serial execution", json.loads(line))
        require(driver.wait() == 0, f"the resolver's log ends:\n{venue.log_file('resolver-0').read_text()[-2000:]}")
        for title, report in runs:
            say(title, key_figures(report))


if __name__ == "__main__":
    main()
