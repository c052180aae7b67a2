#!/usr/bin/env python3
"""Runs the targets that fit on one machine, and prints each beside an older version's figures.

    cargo build --release
    benchmarks/targets.py --quick --old 403672b       a few minutes, against version 0.2
    benchmarks/targets.py --old 403672b --old 84378d3 T1 T8:http
    benchmarks/targets.py --quick --seeds 1-100 T0:random

A name selects every trial that it begins. The versions take turns, each on a new cluster, and all get their load from
the new program. Of a trial's repeats, the worst value of each figure is printed. Capacities are the new program's.
It wants a quiet Linux machine with 32 cores, and exits with 1 if the new program missed a target.
"""

import argparse
import collections
import contextlib
import json
import os
import random
import re
import shlex
import signal
import subprocess
import sys
import time

from venue import REPOSITORY, Venue, build, pause

# With a window of an hour, admission never refuses.
ADMISSION_OFF = "--set=gateway.window_ms=3600000"
# A capacity is measured with as much in flight as is confirmed in this many seconds.
IN_FLIGHT_SECONDS = 0.08
# Figures of which less is worse. For all others, more is.
RATES = ("in_time", "rate")


class Bench:
    """The flags, and what has been measured that later trials need."""

    def __init__(self, flags):
        self.flags, self.new = flags, build(flags.new)
        self.seconds = 4 if flags.quick else 15
        self.capacities = {}
        self.verdicts = collections.defaultdict(list)

    @contextlib.contextmanager
    def venue(self, program, load, *up_flags):
        """A cluster that is set up for a load, and idle."""
        accounts = 300_000 if self.flags.quick else 3_000_000
        name, *flags = load.split()
        seed = flags[1] if name == "random" else self.flags.seed
        workload = [name, "--seed", seed, "--accounts", accounts]
        bench_flags = ["--workload", *workload, *([] if name == "random" else flags)]
        with Venue(program, self.new, [*shlex.split(self.flags.up), *up_flags], bench_flags) as venue:
            venue.set_up()
            yield venue

    def capacity(self, load):
        if load not in self.capacities:
            with self.venue(self.new, load, ADMISSION_OFF) as venue:
                first = venue.bench("--in-flight", 2000, "--seconds", 2)["rate"]
                in_flight = max(int(first * IN_FLIGHT_SECONDS), 1000)
                self.capacities[load] = int(venue.bench("--in-flight", in_flight, "--seconds", 3)["rate"])
            print(f"{'':8}the capacity for {load} is {self.capacities[load]:,} a second", flush=True)
        return self.capacities[load]


def missed(summary):
    return summary["refused"] + summary["unknown"]


def waits(report):
    """The waits include the misses, as 10 s each."""
    return {"missed": missed(report), **{name: report[name] for name in ("p50_ms", "p99_ms", "max_ms")}}


def step_from_idle(bench, program, load, *up_flags):
    rate = int(0.8 * bench.capacity(load))
    with bench.venue(program, load, *up_flags) as venue:
        report = venue.bench("--rate", rate, "--seconds", bench.seconds)
        if missed(report):
            logs = "".join(path.read_text() for path in venue.dir.glob("logs/gateway*"))
            evidence = re.findall(" overloaded (.*)", logs)[:1] + re.findall("refused: (.*)", logs)[:1]
            print(f"{'':8}missed {report['misses']}", *evidence, flush=True)
    first = report["series"][0]["p99_ms"]
    figures = {"missed": missed(report), "p99_ms": report["p99_ms"], "first_second_ms": first}
    return {**figures, "max_ms": report["max_ms"]}, not missed(report) and max(report["p99_ms"], first) <= 200


def from_idle(bench, program, load):
    """A miss of the new program is run again with admission off. If that meets the target, admission is suspect."""
    figures, is_met = step_from_idle(bench, program, load)
    if program == bench.new:
        verdict = "met"
        if not is_met:
            without = step_from_idle(bench, program, load, ADMISSION_OFF)
            print(f"{'admission off':>14}  {worst([without])}", flush=True)
            verdict = "refused" if figures["missed"] else "late"
            verdict += ", but met with admission off" if without[1] else ", and late with admission off"
        bench.verdicts[verdict].append(load)
    return figures, is_met


def the_close(bench, program, load, p50_max, p99_max, wait_max):
    with bench.venue(program, load) as venue:
        report = venue.bench("--rate", "40000,80000", "--seconds", bench.seconds, *bench.flags.check)
    is_met = report["p50_ms"] <= p50_max and report["p99_ms"] <= p99_max and report["max_ms"] <= wait_max
    return waits(report), is_met


def carried(bench, program, load, rate):
    with bench.venue(program, load) as venue:
        report = venue.bench("--rate", rate, "--seconds", bench.seconds)
    return {"in_time": report["within_200ms_rate"], **waits(report)}, not missed(report) and report["p99_ms"] <= 200


def with_fault(bench, program, load, fault, rate, wait_max, seconds=4):
    with bench.venue(program, load) as venue:
        report = venue.bench_with_fault(fault, "--rate", rate, "--seconds", seconds)
    return waits(report), report["max_ms"] <= wait_max


def with_stalls(bench, program, load, role):
    """A node stands still for a tenth of the time, 2 to 40 ms at once. The same load without that comes first."""

    def stall(venue):
        victim = venue.leader() if role == "leader" else venue.pids(role)[0]
        draw, end = random.Random(1), time.time() + bench.seconds
        while time.time() < end:
            time.sleep(draw.expovariate(1 / 0.189))
            pause(victim, draw.uniform(0.002, 0.040))

    with bench.venue(program, load) as venue:
        calm = venue.bench("--rate", 80_000, "--seconds", bench.seconds)
        report = venue.bench_with_fault(stall, "--rate", 80_000, "--seconds", bench.seconds + 2)
    return {**waits(report), "calm_p99_ms": calm["p99_ms"]}, report["p99_ms"] <= 1.3 * calm["p99_ms"]


def overload(bench, program, load, factor):
    """Half of the capacity, then `factor` times it, and then half again. A refused request is sent twice more."""
    capacity, seconds = bench.capacity(load), min(bench.seconds, 6)
    rates = f"{capacity // 2},{capacity * factor},{capacity // 2}"
    with bench.venue(program, load) as venue:
        report = venue.bench("--rate", rates, "--seconds", seconds, "--retries", 2)
    during, after = report["series"][seconds : 2 * seconds], report["series"][2 * seconds :]
    troubled = [number for number, second in enumerate(after, 1) if missed(second) or second["p99_ms"] > 200]
    figures = {
        "in_time": min(second["within_200ms_rate"] for second in during) / capacity,
        "refusal_p99_ms": report["steps"][1]["refusal_p99_ms"],
        "unknown": report["unknown"],
        "normal_after_s": max(troubled, default=0),
    }
    is_prompt = figures["refusal_p99_ms"] <= 200 and not figures["unknown"]
    return figures, figures["in_time"] >= 0.9 and is_prompt and figures["normal_after_s"] <= 1


def cost(bench, program, load):
    """The processor time is that of the seconds in the middle of the load."""
    figures = {}

    def measure(venue):
        before = venue.processor_seconds()
        time.sleep(bench.seconds)
        figures["cores"] = (venue.processor_seconds() - before) / bench.seconds

    with bench.venue(program, load) as venue:
        report = venue.bench_with_fault(measure, "--rate", 80_000, "--seconds", bench.seconds + 3)
        figures.update(memory_mib=venue.peak_memory_mib(), missed=missed(report))
    return figures, figures["cores"] <= 5 and figures["memory_mib"] <= 1024 and not missed(report)


def attacked(bench, program, load, attack):
    with bench.venue(program, load) as venue:
        flags = [attack, "--attackers", 5, "--rate", 40_000, "--seconds", bench.seconds, "--", *venue.bench_flags]
        others = json.loads(subprocess.check_output(venue.command("attack", *flags)))["others"]
    return waits(others), others["p99_ms"] <= 100 and others["max_ms"] <= 300


def kill_leader(venue):
    os.kill(venue.leader(), signal.SIGKILL)


def pause_each_leader(venue):
    for _ in range(6):
        pause(venue.leader(), 0.4)
        time.sleep(0.6)


def pause_gateway(venue):
    pause(venue.pids("gateway")[0], 0.3)


def trials(flags):
    """Each trial's name, whether the quick mode has it, what runs it, its load, and its further arguments."""
    first, _, last = flags.seeds.partition("-")
    yield "T0:market", True, from_idle, "market"
    yield "T0:market-heavy", True, from_idle, "market-heavy"
    yield "T0:close", False, from_idle, "close"
    for protocol in ("http", "grpc"):
        yield f"T0:{protocol}", False, from_idle, f"market --protocol {protocol}"
    for seed in range(int(first), int(last or first) + 1):
        yield f"T0:random:{seed}", True, from_idle, f"random --seed {seed}"
    yield "T1:market", True, the_close, "market", 10, 15, 60
    yield "T1:close", False, the_close, "close", 10, 15, 60
    for role in ("leader", "gateway", "resolver", "executor"):
        yield f"T1a:{role}", False, with_stalls, "close", role
    for protocol in ("http", "grpc"):
        yield f"T1b:{protocol}", protocol == "http", the_close, f"market --protocol {protocol}", 30, 30, 200
    # One machine carries less than the reference cluster. These are rates that earlier versions carried on one.
    yield "T4:plain", True, carried, "plain --shared-connections", 1_500_000
    yield "T4:close", False, carried, "close --shared-connections", 400_000
    yield "T6:chain", False, carried, "chain --shared-connections --protocol streams", 1_000_000
    yield "T6:storm", False, carried, "storm --shared-connections", 4_000
    yield "T7:leader-killed", True, with_fault, "market", kill_leader, 80_000, 60
    yield "T7:each-leader-paused", False, with_fault, "close", pause_each_leader, 80_000, 60, 9
    yield "T7:gateway-paused", False, with_fault, "market", pause_gateway, 80_000, 60
    # A plain call waits out the pause, as nothing sends it elsewhere. But none may be lost.
    yield "T7:gateway-paused:http", False, with_fault, "market --protocol http", pause_gateway, 40_000, 1000
    for protocol in ("session", "http", "grpc"):
        for factor in (2, 10):
            is_quick = (protocol, factor) in (("session", 10), ("http", 2))
            yield f"T8:{protocol}:{factor}", is_quick, overload, f"market-heavy --protocol {protocol}", factor
    yield "T11a", True, cost, "market"
    for attack in "flood last-leg small-bodies empty-parts empty-submissions replay unread-answers crowd".split():
        yield f"T12:{attack}", False, attacked, "market", attack


def is_selected(name, is_quick, flags):
    if not flags.names:
        return is_quick or not flags.quick
    return any(f"{name}:".startswith(f"{wanted}:") for wanted in flags.names)


def worst(runs):
    """One line for a version's repeats of a trial."""
    figures = {name: (min if name in RATES else max)(run[name] for run, _ in runs) for name in runs[0][0]}
    shown = (f"{name} {value:,.0f}" if value >= 100 else f"{name} {value:.3g}" for name, value in figures.items())
    return f"{'met   ' if all(is_met for _, is_met in runs) else 'MISSED'} {', '.join(shown)}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", help="which trials [default: all]")
    parser.add_argument("--new", default=REPOSITORY / "target/release/keelhaul", help="a program or a commit")
    parser.add_argument("--old", action="append", default=[], help="a program or a commit; may be repeated")
    parser.add_argument("--quick", action="store_true", help="fewer and shorter trials, and a tenth of the accounts")
    parser.add_argument("--repeats", type=int, help="[default: 3, or 1 if quick]")
    parser.add_argument("--seed", default=71, help="of every workload but random")
    parser.add_argument("--seeds", default="1-2", help="of random, as FIRST-LAST")
    parser.add_argument("--up", default="", help="flags for `keelhaul up`, as in --up='--executors 16'")
    parser.add_argument("--check", action="store_const", const=["--check"], default=[], help="check T1's answers")
    parser.add_argument("--list", action="store_true", help="print the trials' names, and run none")
    flags = parser.parse_args()
    selected = [(name, *rest) for name, is_quick, *rest in trials(flags) if is_selected(name, is_quick, flags)]
    if flags.list or not selected:
        print("\n".join(name for name, *_ in trials(flags)))
        return 0 if flags.list else "no trial has such a name"

    bench, misses = Bench(flags), []
    programs = {"new": bench.new, **{os.path.basename(old): build(old) for old in flags.old}}
    for name, measure, *arguments in selected:
        print(name, flush=True)
        runs = {version: [] for version in programs}
        for _ in range(flags.repeats or (1 if flags.quick else 3)):
            for version, program in programs.items():
                try:
                    runs[version].append(measure(bench, program, *arguments))
                except (subprocess.CalledProcessError, json.JSONDecodeError, OSError) as error:
                    print(f"{version:>14}  MISSED the run failed: {error}", flush=True)
                    misses += [name] if version == "new" else []
        for version in filter(runs.get, runs):
            print(f"{version:>14}  {worst(runs[version])}", flush=True)
        misses += [name] if not all(is_met for _, is_met in runs["new"]) else []
    for verdict, loads in sorted(bench.verdicts.items()):
        print(f"T0, {verdict}: {len(loads)}", *([] if verdict == "met" else loads), sep="; ")
    print(f"The new program met {len(selected) - len(set(misses))} of {len(selected)}.")
    return 1 if misses else 0


if __name__ == "__main__":
    # Ending by an exception stops the cluster that is running.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(main())
