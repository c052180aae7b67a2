#!/usr/bin/env python3
"""Sets a workload up on a new venue, takes some steps on it one after another, and prints a line for each.

    benchmarks/steps.py target/release/keelhaul 'market --seed 5' 'offer 80000 12' 'kill 80000 9 leader --check'
    benchmarks/steps.py 998d44d5 --driver target/release/keelhaul market-heavy 'capacity 500' 'overload 10'

A step is one of these, and then any flags for `keelhaul bench`:

    offer RATE SECONDS               RATE may be a multiple of the last capacity, as in 0.8x
    capacity IN_FLIGHT               the rate with so many transactions in flight
    overload FACTOR                  half of the last capacity, FACTOR times it, and half again, with two retries
    kill|pause|cut RATE SECONDS WHO  WHO is a node, `leader` or `machine-N`, and is away for a third of the time
    busy RATE SECONDS CORES          a neighbour takes so many cores, others every 20 ms
    attack NAME BROKERS              what the others, at 40,000 a second, see of `keelhaul attack`
    anchor                           waits until all is anchored

`ms` is the median, the p99 and the longest latency, where a miss counts as 10 s. `p99s` has each second's.
"""

import json
import shlex
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partialmethod
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from figures import Json, in_brief, key_figures, say
from machines import SMALL_FLAGS, PinnedVenue, divide_cores, small_cluster
from venue import build, parser_of, scratch, words

OVERLOAD_SECONDS = 4
WARM_UP_SECONDS = 3
COSTS = ("cold_", "nodes_", "resolver_", "load_")


def each_second(report: Json) -> Json:
    return {"p99s": ",".join(str(round(second["p99_ms"])) for second in report["series"])}


class Steps:
    def __init__(self, venue: PinnedVenue) -> None:
        self.venue, self.last_capacity = venue, 0

    def under_load(self, rate_text: str, seconds: str, flags: tuple[str, ...], act: Callable[[], Json]) -> Json:
        """Acts one second after the warm-up."""
        rate = int(float(rate_text[:-1]) * self.last_capacity) if rate_text.endswith("x") else int(rate_text)
        pace = ("--rate", rate, "--seconds", seconds, "--warm-up", WARM_UP_SECONDS)
        return self.venue.offer([*pace, *flags], act, WARM_UP_SECONDS + 1)

    def offer(self, rate: str, seconds: str, *flags: str) -> Json:
        report = self.under_load(rate, seconds, flags, lambda: self.venue.watch_lags(int(seconds) - 1.5))
        costs = {name: figure for name, figure in key_figures(report).items() if name.startswith(COSTS)}
        lags = {f"{stage}_lag": "{}->{}".format(*lags) for stage, lags in report["lags"].items()}
        return in_brief(report) | costs | lags

    def capacity(self, in_flight: str, *flags: str) -> Json:
        pace = ("--in-flight", in_flight, "--seconds", 3, "--warm-up", WARM_UP_SECONDS)
        report = self.venue.bench("--skip-setup", *pace, *flags)
        self.last_capacity = int(report["rate"])
        return {"rate": self.last_capacity} | in_brief(report)

    def overload(self, factor: str, *flags: str) -> Json:
        """`in_time` is the share of the capacity that was confirmed in time: on average, and in the worst second."""
        capacity, seconds = self.last_capacity, OVERLOAD_SECONDS
        rates = f"{capacity // 2},{capacity * int(factor)},{capacity // 2}"
        report = self.venue.bench("--skip-setup", "--rate", rates, "--seconds", seconds, "--retries", 2, *flags)
        shares = [second["within_200ms_rate"] / capacity for second in report["series"][seconds : 2 * seconds]]
        after = enumerate(report["series"][2 * seconds :], 1)
        troubled = [number for number, it in after if it["refused"] or it["unknown"] or it["p99_ms"] > 200]
        return {name: figure for name, figure in in_brief(report).items() if name != "ms"} | {
            "in_time": f"{sum(shares) / seconds:.2f}/{min(shares):.2f}",
            "refusal_p99": round(report["steps"][1]["refusal_p99_ms"]),
            "normal_s": max(troubled, default=0),
            "load_late_ms": round(report["send_delay_max_ms"]),
        }

    def victims(self, who: str) -> list[str]:
        venue = self.venue
        if who == "leader":
            return [it["name"] for it in venue.status()["nodes"] if it["leader"] and it["role"] == "sequencer"]
        if who.startswith("machine-"):
            machine = venue.machines[int(who.removeprefix("machine-"))]
            return [name for name in venue.nodes if venue.home(name) == machine]
        return [name for name in venue.nodes if name == who]

    def fault(self, kind: str, rate: str, seconds: str, who: str, *flags: str) -> Json:
        venue, victims, away = self.venue, self.victims(who), int(seconds) / 3
        if not victims:
            raise ValueError(f"there is no {who}")

        def kill() -> Json:
            venue.kill(*victims)
            time.sleep(away)
            began = time.monotonic()
            venue.start(*victims)
            venue.wait_healthy(*victims, seconds=600)
            return {"back_s": round(time.monotonic() - began, 1)}

        def pause() -> Json:
            for how, pause_seconds in (SIGSTOP, away), (SIGCONT, 0):
                for name in victims:
                    venue.signal(name, how)
                time.sleep(pause_seconds)
            return {}

        def cut() -> Json:
            pairs = [(one, other) for one in victims for other in venue.nodes if other not in victims]
            venue.cut([link for pair in pairs for link in (pair, pair[::-1])])
            time.sleep(away)
            venue.cut([])
            return {}

        report = self.under_load(rate, seconds, flags, {"kill": kill, "pause": pause, "cut": cut}[kind])
        return in_brief(report) | ({"back_s": report["back_s"]} if kind == "kill" else {}) | each_second(report)

    kill = partialmethod(fault, "kill")
    pause = partialmethod(fault, "pause")
    cut = partialmethod(fault, "cut")

    def busy(self, rate: str, seconds: str, cores: str, *flags: str) -> Json:
        def intrude() -> Json:
            command = [sys.executable, str(Path(__file__).with_name("neighbour.py")), seconds]
            if any([it.wait() for it in [subprocess.Popen(command) for _ in range(int(cores))]]):
                raise OSError("the neighbour failed")
            return {}

        report = self.under_load(rate, seconds, flags, intrude)
        return in_brief(report) | each_second(report)

    def attack(self, name: str, brokers: str, *flags: str) -> Json:
        sizes = ("--attackers", brokers, "--rate", 40_000, "--seconds", 6)
        command = self.venue.command("attack", name, *sizes, "--", *self.venue.workload, *flags)
        return in_brief(json.loads(subprocess.check_output(command))["others"])

    def anchor(self) -> Json:
        began = time.monotonic()
        self.venue.await_stages("anchored")
        return {"took_s": round(time.monotonic() - began)}


def main() -> int:
    parser = parser_of(__doc__)
    parser.add_argument("program", type=build, help="a program or a commit")
    parser.add_argument("workload", type=words, help="its name, and then any flags for every `keelhaul bench`")
    parser.add_argument("steps", nargs="+")
    parser.add_argument("--driver", type=build, help="the program that makes the load, if another")
    parser.add_argument("--up", type=words, default=[], metavar="FLAGS", help="for `keelhaul up`: --up='--executors 8'")
    parser.add_argument("--brokers", type=int, help="how many the workload has, if not 200")
    pinning = parser.add_mutually_exclusive_group()
    pinning.add_argument("--small", type=int, metavar="CORES", help="pin the three machines of deploy/small.txt")
    pinning.add_argument("--pin", nargs="+", metavar="CORES[:NODE]", help="the first group has all other nodes")
    flags = parser.parse_args()
    brokers = ["--brokers", flags.brokers] if flags.brokers else []
    groups = [(int(count), nodes) for count, *nodes in (group.split(":") for group in flags.pin or [])]
    machines = small_cluster(flags.small) if flags.small else divide_cores(groups)
    workload, has_failed = ["--workload", *flags.workload, *brokers], False
    with scratch() as work, PinnedVenue(machines, flags.program, work, flags.driver, workload) as venue:
        venue.launch(*flags.up, *brokers, *(SMALL_FLAGS if flags.small else []))
        venue.load_book()
        steps = Steps(venue)
        for step in flags.steps:
            verb, *arguments = shlex.split(step)
            try:
                say(step, getattr(steps, verb)(*arguments))
            except (subprocess.CalledProcessError, ValueError, OSError) as error:
                say(step, {"FAILED": repr(error)[:100]})
                has_failed = True
    return has_failed


if __name__ == "__main__":
    sys.exit(main())
