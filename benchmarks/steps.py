#!/usr/bin/env python3
"""Sets a workload up on a new venue, takes some steps on it one after another, and prints a line for each.

    benchmarks/steps.py target/release/keelhaul 'market --seed 5' 'offer 80000 12' 'kill 80000 9 leader --check'
    benchmarks/steps.py 48b8ed49 --driver target/release/keelhaul market-heavy 'capacity 500' 'overload 10'

A step is one of these, and then any flags for `keelhaul bench`:

    offer RATE SECONDS               RATE may be a multiple of the last capacity, as in 0.8x
    capacity IN_FLIGHT               the rate with so many transactions in flight
    overload FACTOR                  half of the last capacity, FACTOR times it, and half again, with two retries
    kill|pause|cut RATE SECONDS WHO  WHO is a node, `leader` or `machine-N`, and is away for a third of the time
    attack NAME BROKERS              what the others, at 40,000 a second, see of `keelhaul attack`
    anchor                           waits until all is anchored
    activate                         switches on feature level 2

`ms` is the median, the p99 and the longest wait, where a miss counts as 10 s. `us` is all nodes' processor time for a
transaction, and then that of the gateways, sequencers, resolvers, executors and archives. `thread_us` is the resolvers'
busiest thread. `behind_s` is the lag of the backup, the store, the referee and the root, early and late in the step.
"""

import argparse
import json
import os
import shlex
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partialmethod
from typing import Any

import clerks
import spending
from machines import SMALL_FLAGS, PinnedVenue, divide_cores, small_cluster
from national import QUIET, add_keys, await_stage, behind, pids
from venue import Venue, build

Figures = dict[str, Any]
OVERLOAD_SECONDS = 4
ROLES = ("gateway", "sequencer", "resolver", "executor", "archive")
BESIDE = {"small_brokers": "small", "reads": "reads", "statements": "statements", "feed_pages": "feeds"}


def joined(numbers: Iterable[float]) -> str:
    return "/".join(f"{number:.0f}" if number >= 100 else f"{number:.1f}" for number in numbers)


def waits(report: Figures) -> Figures:
    """Counts that are zero are left out."""
    seen = {"ms": joined(report[name] for name in ("p50_ms", "p99_ms", "max_ms"))}
    seen |= {name: report[name] for name in ("refused", "unsent", "unknown") if report.get(name)}
    seen |= {"why": ",".join(report["misses"])} if report.get("misses") else {}
    return seen | ({"checked": report["check"]["transactions"]} if report.get("check") else {})


def say(step: str, seen: Figures) -> None:
    print(f"{step}:", *(f"{name}={figure}" for name, figure in seen.items()), flush=True)


class Steps:
    def __init__(self, venue: Venue, lead_seconds: int) -> None:
        self.venue, self.lead_seconds, self.last_capacity = venue, lead_seconds, 0

    def under_load(self, rate: int, seconds: int, flags: Iterable[str], act: Callable[[], Figures]) -> Figures:
        """Acts one second into the load."""
        start_at = int(time.time()) + self.lead_seconds
        timing = ("--rate", rate, "--seconds", seconds, "--start-at", start_at)
        load = self.venue.start_bench("--skip-setup", *timing, *flags)
        with ThreadPoolExecutor() as pool:
            output = pool.submit(load.communicate)
            time.sleep(start_at + 1 - time.time())
            seen = act()
            report = json.loads(output.result()[0])
        if report.get("statements"):
            seen |= {f"{short}_p99": round(report[name]["p99_ms"]) for name, short in BESIDE.items() if name in report}
        return waits(report) | seen

    def offer(self, rate_text: str, seconds: str, *flags: str) -> Figures:
        rate = int(float(rate_text[:-1]) * self.last_capacity) if rate_text.endswith("x") else int(rate_text)

        def watch() -> Figures:
            began, before, early = time.time(), spending.thread_times(pids(self.venue)), behind(self.venue, rate)
            time.sleep(max(began + int(seconds) - 1.5 - time.time(), 0))
            times = spending.thread_times(pids(self.venue)) - before
            count = rate * (time.time() - began)
            spent: Figures = spending.micros(times, count)
            return {
                "us": joined([times.total() / 1000 / count, *(spent["cpu_us"].get(role, 0) for role in ROLES)]),
                "thread_us": spent["busiest_thread_us"].get("resolver"),
                "gateway_files": len(os.listdir(f"/proc/{self.venue.pids('gateway')[0]}/fd")),
                "behind_s": f"{joined(early.values())},{joined(behind(self.venue, rate).values())}",
            }

        seen = self.under_load(rate, int(seconds), flags, watch)
        return seen | ({"settled": settled} if (settled := clerks.total(self.venue, "settled")) else {})

    def capacity(self, in_flight: str, *flags: str) -> Figures:
        report = self.venue.bench("--skip-setup", "--in-flight", in_flight, "--seconds", 3, *flags)
        self.last_capacity = int(report["rate"])
        return {"rate": self.last_capacity} | waits(report)

    def overload(self, factor: str, *flags: str) -> Figures:
        """`in_time` is the share of the capacity that was confirmed in time: on average, and in the worst second."""
        capacity, seconds = self.last_capacity, OVERLOAD_SECONDS
        rates = f"{capacity // 2},{capacity * int(factor)},{capacity // 2}"
        report = self.venue.bench("--skip-setup", "--rate", rates, "--seconds", seconds, "--retries", 2, *flags)
        shares = [second["within_200ms_rate"] / capacity for second in report["series"][seconds : 2 * seconds]]
        after = enumerate(report["series"][2 * seconds :], 1)
        troubled = [number for number, it in after if it["refused"] or it["unknown"] or it["p99_ms"] > 200]
        return {name: figure for name, figure in waits(report).items() if name != "ms"} | {
            "in_time": f"{sum(shares) / seconds:.2f}/{min(shares):.2f}",
            "refusal_p99": round(report["steps"][1]["refusal_p99_ms"]),
            "normal_s": max(troubled, default=0),
            "load_late_ms": round(report["send_delay_max_ms"]),
        }

    def victims(self, who: str) -> list[Figures]:
        if who == "leader":
            names = [node["name"] for node in self.venue.status()["nodes"] if node["leader"]]
            return [node for node in self.venue.of("sequencer") if node["name"] in names]
        if who.startswith("machine-") and isinstance(self.venue, PinnedVenue):
            machine = self.venue.machines[int(who.removeprefix("machine-"))]
            return [node for node in self.venue.nodes if self.venue.home(node) == machine]
        return [node for node in self.venue.nodes if node["name"] == who]

    def fault(self, kind: str, rate: str, seconds: str, who: str, *flags: str) -> Figures:
        venue, victims, away = self.venue, self.victims(who), int(seconds) / 3
        if not victims:
            raise ValueError(f"there is no {who}")

        def send(how: signal.Signals) -> None:
            for node in victims:
                os.kill(node["pid"], how)

        def kill() -> Figures:
            send(signal.SIGKILL)
            time.sleep(away)
            with ThreadPoolExecutor(len(victims)) as pool:
                return {"back_s": round(max(pool.map(venue.start_node, victims)), 1)}

        def pause() -> Figures:
            send(signal.SIGSTOP)
            time.sleep(away)
            send(signal.SIGCONT)
            return {}

        def cut() -> Figures:
            pairs = [(one["name"], other["name"]) for one in victims for other in venue.nodes if other not in victims]
            links = [link for pair in pairs for link in (pair, pair[::-1])]
            for node in venue.nodes:
                venue.set_faults(node, "".join(f'[[faults.cuts]]\nfrom = "{a}"\nto = "{b}"\n' for a, b in links))
            time.sleep(away)
            for node in venue.nodes:
                venue.set_faults(node)
            return {}

        return self.under_load(int(rate), int(seconds), flags, {"kill": kill, "pause": pause, "cut": cut}[kind])

    kill = partialmethod(fault, "kill")
    pause = partialmethod(fault, "pause")
    cut = partialmethod(fault, "cut")

    def attack(self, name: str, brokers: str, *flags: str) -> Figures:
        sizes = ("--attackers", brokers, "--rate", 40_000, "--seconds", 6)
        command = self.venue.command("attack", name, *sizes, "--", *self.venue.bench_flags, *flags)
        return waits(json.loads(subprocess.check_output(command))["others"])

    def anchor(self) -> Figures:
        began = time.monotonic()
        await_stage(self.venue, "anchored")
        return {"took_s": round(time.monotonic() - began)}

    def activate(self) -> Figures:
        subprocess.check_output([self.venue.program, "activate", "2", "--cluster", self.venue.manifest])
        return {}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", help="a program or a commit")
    parser.add_argument("workload", help="its name, and then any flags for every `keelhaul bench`")
    parser.add_argument("steps", nargs="+")
    parser.add_argument("--driver", help="the program that makes the load, if another")
    parser.add_argument("--up", default="", metavar="FLAGS", help="for `keelhaul up`, as in --up='--executors 8'")
    parser.add_argument("--brokers", type=int, help="how many the workload has, if not 200")
    pinning = parser.add_mutually_exclusive_group()
    pinning.add_argument("--small", type=int, metavar="CORES", help="pin the three machines of deploy/small.txt")
    pinning.add_argument("--pin", nargs="+", metavar="CORES[:NODE]", help="the first group has all other nodes")
    flags = parser.parse_args()
    workload = ["--workload", *shlex.split(flags.workload), *(["--brokers", flags.brokers] if flags.brokers else [])]
    up_flags = shlex.split(flags.up) + (SMALL_FLAGS if flags.small else [])
    arguments = (build(flags.program), build(flags.driver or flags.program), up_flags, workload)
    groups = [(int(count), nodes) for count, *nodes in (group.split(":") for group in flags.pin or [])]
    machines = small_cluster(flags.small) if flags.small else divide_cores(groups)
    has_failed = False
    with PinnedVenue(machines, *arguments) if machines else Venue(*arguments) as venue:
        add_keys(venue, flags.brokers or 0)
        venue.bench("--rate", 1, "--seconds", 1, "--shared-connections", *QUIET)
        # Thousands of brokers take longer to connect.
        steps = Steps(venue, 6 if flags.brokers else 3)
        for step in flags.steps:
            verb, *words = shlex.split(step)
            try:
                say(step, getattr(steps, verb)(*words))
            except (subprocess.CalledProcessError, ValueError, OSError) as error:
                say(step, {"FAILED": repr(error)[:100]})
                has_failed = True
    return has_failed


if __name__ == "__main__":
    # Ending by an exception stops the venue.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    sys.exit(main())
