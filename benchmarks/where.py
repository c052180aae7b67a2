#!/usr/bin/env python3
"""Prints where the time of the main job goes, as Markdown: each phase, each role, and why the last were last.

    benchmarks/where.py run target/release/keelhaul run --accounts 200000000
    benchmarks/where.py table run --report run/report.json --start 1798790410 --loading 1798790000 1798790200

`run` loads `national` into a venue on this machine, offers the burst, waits for all to drain, and prints the table.
For several machines, run probe.py on each, and the load as docs/internals/benchmarking.md says. Gather the files in one
folder for `table`. The burst must start and end at multiples of 5 s in Unix time, as the gateways are read only then.
"""

import argparse
import json
import math
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean, median

from figures import rounded
from probe import GATEWAY_SCRAPE_SECONDS
from recordings import Json, Machine, Span, ThreadTime, quantile, rank, read_machines, role_of
from venue import LEAD_SECONDS, Venue, build, parser_of, scratch

# Each stage of a request, with the round trips and the syncs that it cannot do without.
STAGES = {"queue": (0, 0), "commit": (2, 1), "executors": (0, 0), "resolver": (0, 0), "delivery": (0.5, 0)}
# What follows the acknowledgement: the role that does it, and the metric that says how far it has come.
STEPS = {
    "executed": ("resolver", "executed_seq"),
    "on the archives' disks": ("archive", "stored_seq"),
    "applied by the executors": ("executor", "head_seq"),
    "backed up": ("archive", "backup_seq"),
    "hashed": ("executor", "hashed_batch"),
    "in the store's history": ("archive", "history_stored_seq"),
}
# A node differs from its peers from this ratio on, and is full from this share of the time.
DIFFERS, FULL = 1.25, 0.8
# A machine is slower if its host steals more of its time.
STOLEN = 0.15
CORES_MIN = 0.02
BESIDE = ("load", "minio")


def row(*cells: object) -> None:
    print("|", " | ".join(str(rounded(it)) if isinstance(it, float) else str(it) for it in cells), "|")


def head(*cells: str) -> None:
    print()
    row(*cells)
    print("|---" * len(cells) + "|")


def percent(share: float) -> str:
    return f"{100 * share:.0f}%"


class Run:
    def __init__(self, machines: list[Machine], links: list[str]) -> None:
        self.machines, self.links = machines, links
        self.homes = {name: machine for machine in machines for name in machine.nodes}
        self.metrics = {name: machine.nodes[name] for name, machine in self.homes.items()}

    def named(self, role: str) -> list[str]:
        return [name for name in self.homes if role_of(name) == role]

    def why(self, last: str, span: Span) -> str:
        """Sets a node beside the median of its role. Its work is the bytes that other nodes sent it."""
        peers, home = self.named(role_of(last)), self.homes[last]
        work = {name: self.metrics[name].growth("received_bytes_total", span) for name in peers}
        spent = {name: self.homes[name].processes(span)[name] for name in peers}
        more_work, more_time = (it[last] / (median(it.values()) or 1) for it in (work, spent))
        own = [it for it in home.threads(span) if it.process == last]
        top = max(own, key=lambda it: it.ran, default=ThreadTime(last, "none"))
        causes = {
            "a restart": self.metrics[last].growth("uptime_seconds", span) < 0,
            "a slower machine": home.share("stolen", span) > STOLEN,
            "more work": more_work > DIFFERS,
            "dearer work": more_time > DIFFERS * more_work,
            "a full thread": top.ran + top.waited > FULL * span.seconds,
            "a full machine": home.busy(span) > FULL,
        }
        cause = " and ".join(name for name, holds in causes.items() if holds) or "waiting for others"
        seen = f"{more_work:.1f}× the bytes, {more_time:.1f}× the time, `{top.name}` {percent(top.ran / span.seconds)}"
        return f"{last}, {cause}: {seen}, {percent(home.share('stolen', span))} stolen"

    def print_request(self, report: Json, burst: Span, round_trip_ms: float) -> None:
        """A gateway has finished when 99% of its transactions have."""
        logs = [self.metrics[name] for name in self.named("sequencer")]
        sync_ms = 1000 * median(quantile(it.histogram("log_sync_seconds_bucket", burst), 0.5) for it in logs)
        least = {stage: trips * round_trip_ms + syncs * sync_ms for stage, (trips, syncs) in STAGES.items()}
        whole = float(sum(least.values()))
        row("**a request,** ms", whole + round_trip_ms, report["p50_ms"], report["p99_ms"], "", "", "", "")
        phases = [("from the gateway and back to it", "wait_seconds_bucket", whole)]
        phases += [(f"`{stage}`", f"stage_seconds_bucket stage={stage}", least[stage]) for stage in STAGES]
        for title, metric, limit in phases:
            each = {name: self.metrics[name].histogram(metric, burst) for name in self.named("gateway")}
            p99s = {name: 1000 * quantile(histogram, 0.99) for name, histogram in each.items()}
            typical, slowest = (1000.0 * quantile(sum(each.values(), Counter()), it) for it in (0.5, 0.99))
            ends = [float(rank(list(p99s.values()), share)) for share in (0.5, 0.9, 1)]
            row(title, float(limit), typical, slowest, *ends, self.why(max(p99s, key=p99s.__getitem__), burst))

    def print_steps(self, title: str, work: Span, counted_from: float, until: float) -> Span:
        """When each node had done all that was acknowledged during `work`. Gives the time until 90% of them had."""
        row(f"**{title},** s", *[""] * 7)
        executed = max(self.metrics[name].value("executed_seq", work.end + 1) for name in self.named("resolver"))
        finished: dict[str, float] = defaultdict(float)
        for step, (role, metric) in STEPS.items():
            nodes = {name: self.metrics[name] for name in self.named(role)}
            goal = executed if metric.endswith("_seq") else max(it.value(metric, until) for it in nodes.values())
            times = {name: min(it.reached(metric, goal), until) for name, it in nodes.items()}
            last = max(times, key=lambda name: (times[name], -nodes[name].value(metric, times[name] - 1)))
            ends = [rank(list(times.values()), share) for share in (0.5, 0.9, 1)]
            cells = [f"{'over ' * (at == until)}{max(at - counted_from, 0):.0f}" for at in ends]
            row(step, "", "", "", *cells, self.why(last, Span(work.start, max(times[last], work.end))))
            finished |= {name: max(at, finished[name]) for name, at in times.items()}
        return Span(counted_from, max(rank(list(finished.values()), 0.9), counted_from + GATEWAY_SCRAPE_SECONDS))

    def cores_by_kind(self, machine: Machine, process: str, span: Span) -> list[float]:
        """A link's program counts as sending, for the processes beside it. Without a profile, all else is computing."""
        spent = machine.processes(span)
        kinds = machine.profile(span).get("kinds", {}).get(process) or {"computing": 1}
        cores = {kind: spent[process] / span.seconds * count / sum(kinds.values()) for kind, count in kinds.items()}
        links = sum(spent[link] for link in self.links)
        carried = links / span.seconds * spent[process] / (sum(spent.values()) - links)
        return [cores.get("computing", 0.0), cores.get("sending", 0.0) + carried, cores.get("disk", 0.0)]

    def print_roles(self, title: str, span: Span, transactions: float) -> None:
        """Cores are the mean for a process. The machine and the thread are the role's busiest."""
        head(
            *(f"{title}, {span.seconds:.0f} s", "processes", "cores computing", "sending", "on disk", "all, µs each"),
            *("its machine: busy", "stolen", "MB/s out", "to disk", "resent"),
            *("its thread", "ran", "waited for a core", "slept for"),
        )
        roles = defaultdict(list)
        for machine in self.machines:
            for process, seconds in machine.processes(span).items():
                if seconds > CORES_MIN * span.seconds and (process in machine.nodes or process in BESIDE):
                    roles[role_of(process)].append((machine, process))
        for role, members in sorted(roles.items()):
            kinds = [self.cores_by_kind(machine, process, span) for machine, process in members]
            micros = 1e6 * span.seconds * sum(map(sum, kinds)) / transactions if transactions else ""
            home = max((machine for machine, _ in members), key=lambda it: it.busy(span))
            grown = {name: home.counters.growth(name, span) for name in ("written", "resent", "segments")}
            threads = (it for machine, name in members for it in machine.threads(span) if it.process == name)
            top = max(threads, key=lambda it: it.ran + it.waited)
            asleep = max(1 - (top.ran + top.waited) / span.seconds, 0)
            sleeps = ((kind, asleep * count / top.sleeps.total()) for kind, count in top.sleeps.most_common(2))
            row(
                *(role, len(members), *map(mean, zip(*kinds)), micros),
                *(f"{percent(home.busy(span))} of {home.cores}", percent(home.share("stolen", span))),
                *(round(count / 1e6 / span.seconds) for count in (home.most("sent ", span), grown["written"])),
                f"{100 * grown['resent'] / max(grown['segments'], 1):.1f}%",
                *(f"`{top.name}`", percent(top.ran / span.seconds), percent(top.waited / span.seconds)),
                ", ".join(f"{kind} {percent(share)}" for kind, share in sleeps),
            )


def print_table(flags: argparse.Namespace) -> None:
    run, report = Run(read_machines(flags.folder), flags.links), json.loads(flags.report.read_text())
    burst = Span(flags.start, flags.start + len(report["series"]))
    missed = report["refused"] + report["unknown"]
    print(f"{report['offered_rate']:,.0f} a second were offered for {burst.seconds:.0f} s, and {missed:,} missed.")
    head("phase", "limit", "typical", "slowest 1%", "half had finished", "90%", "the last", "why it was last")
    run.print_request(report, burst, flags.round_trip_ms)
    spans = {"the burst": (burst, report["confirmed"])}
    drained = run.print_steps("draining, from the burst's end", burst, burst.end, burst.end + flags.drain_seconds)
    spans["draining"] = (drained, 0)
    if flags.loading:
        loading = Span(*flags.loading)
        until = min(loading.end + flags.drain_seconds, burst.start)
        spans["loading"] = (run.print_steps("loading the book", loading, loading.start, until), 0)
    for title, (span, transactions) in spans.items():
        run.print_roles(title, span, transactions)


def run_here(flags: argparse.Namespace) -> None:
    flags.folder.mkdir(parents=True)
    program, probe = build(flags.version), [sys.executable, Path(__file__).with_name("probe.py")]
    workload = ["--workload", "national", "--accounts", flags.accounts, "--brokers", 3000]
    with scratch() as work, Venue(program, work, program, workload) as venue:
        venue.launch("--tls", "--brokers", 3000)
        watcher = venue.spawn([*probe, "watch", venue.dir / "cluster.json", flags.folder / "here.watch.gz"])
        began = time.time()
        venue.load_book()
        flags.loading = [began, time.time()]
        time.sleep(flags.drain_seconds)
        flags.start = GATEWAY_SCRAPE_SECONDS * math.ceil((time.time() + LEAD_SECONDS + 10) / GATEWAY_SCRAPE_SECONDS)
        profiler = venue.spawn([*probe, "profile", flags.start, flags.seconds, flags.folder / "here.profile"])
        pace = ["--rate", flags.rate, "--seconds", flags.seconds, "--warm-up", 10, "--warm-up-rate", flags.rate // 3]
        flags.report = flags.folder / "report.json"
        flags.report.write_text(json.dumps(venue.bench("--skip-setup", "--start-at", flags.start - 10, *pace)))
        time.sleep(flags.drain_seconds)
        watcher.terminate()
        for child in (watcher, profiler):
            if child.wait():
                raise subprocess.CalledProcessError(child.returncode, child.args)
    print_table(flags)


def main() -> None:
    parser = parser_of(__doc__)
    commands = parser.add_subparsers(required=True)
    here, table = commands.add_parser("run"), commands.add_parser("table")
    here.add_argument("version", help="a program or a commit")
    here.add_argument("--accounts", type=int, default=200_000_000)
    here.add_argument("--rate", type=int, default=300_000)
    here.add_argument("--seconds", type=int, default=60)
    table.add_argument("--report", type=Path, required=True, help="what `keelhaul bench --json` printed")
    table.add_argument("--start", type=float, required=True, help="the Unix time at which the warm-up ended")
    table.add_argument("--loading", type=float, nargs=2, metavar=("START", "END"), help="of the set-up")
    for command, act in ((here, run_here), (table, print_table)):
        command.add_argument("folder", type=Path, help="for the recordings")
        command.add_argument("--round-trip-ms", type=float, default=0.05, help="between two machines")
        command.add_argument("--drain-seconds", type=int, default=40, help="for how long nothing else was offered")
        command.add_argument("--links", nargs="*", default=[], help="programs that only carry traffic, as tunnels do")
        command.set_defaults(act=act)
    flags = parser.parse_args()
    flags.act(flags)


if __name__ == "__main__":
    main()
