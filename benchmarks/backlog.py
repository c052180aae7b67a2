#!/usr/bin/env python3
"""Builds a backlog with the default settings, restarts each role under it, recovers it from the store, and drains it.

    cargo build --release --package keelhaul && benchmarks/backlog.py --transactions 400000000

The whole cluster runs on this machine, in a folder that needs about 250 bytes for each transaction. With
`--replicas 1` it needs 130. With `--dir` the venue is kept, so that `--steps` can be taken in several runs.
"""

import argparse
import json
import shutil
import subprocess
import time
from pathlib import Path

from venue import Venue, is_healthy, metrics_page, report_of, summary, wait_until

# The ledger's slot while the backlog drains. It is short enough for the posters' compression to set the pace.
DRAINING_SLOT_MS = 60
# The backlog is built by runs of the load of at most this length, each of which keeps its record in memory.
RUN_SECONDS_MAX = 60
STARTED = time.monotonic()


class BackloggedVenue(Venue):
    def __init__(self, arguments):
        up_flags = ["--executors", arguments.executors]
        up_flags += [f"--{role}={arguments.replicas}" for role in ("sequencers", "archives", "ledgers")]
        bench_flags = ["--seed", 71, "--accounts", arguments.accounts, "--shared-connections"]
        super().__init__(arguments.program, arguments.program, up_flags, bench_flags, arguments.dir)
        self.arguments = arguments

    def start(self, *flags):
        began = time.monotonic()
        super().start(*flags)
        serving = time.monotonic() - began
        wait_until(lambda: all(map(is_healthy, self.nodes)))
        say(f"serving after {serving:.1f} s, all healthy after {time.monotonic() - began:.1f} s")

    def load(self, workload, rate, seconds):
        return self.start_bench("--workload", workload, "--rate", rate, "--seconds", seconds)

    def size(self, path):
        return sum(file.stat().st_size for file in (self.dir / path).rglob("*") if file.is_file())

    def roles(self):
        return dict.fromkeys(node["role"] for node in self.nodes)

    def restart(self, role):
        self.stop_node(self.of(role)[0])
        return self.start_node(self.of(role)[0])


def say(text):
    print(f"[{time.monotonic() - STARTED:.0f}] {text}", flush=True)


def build_backlog(venue):
    wanted, rate, began = venue.arguments.transactions, venue.arguments.rate, time.monotonic()
    refused = 0
    while (missing := wanted - backlog(venue.status())) > 0:
        report = report_of(venue.load("plain", rate, min(missing // rate + 1, RUN_SECONDS_MAX)))
        refused += report["refused"]
        if report["confirmed"] == 0:
            raise SystemExit(f"the venue takes no more: {report}")
    status = venue.status()
    metrics = metrics_page(venue.of("gateway")[0]).splitlines()
    braked = sum(float(line.split()[-1]) for line in metrics if 'code="settlement_backlog"' in line)
    say(f"{backlog(status):,} wait after {time.monotonic() - began:.0f} s, in {int(status['backlog_bytes']):,} bytes")
    say(f"refused {refused:,}, of which {braked:.0f} for the backlog")
    folders = ["data/sequencer-0", "data/archive-0", "store/backup", "store/snapshots", "store"]
    say("GB: " + ", ".join(f"{folder} {venue.size(folder) / 1e9:.1f}" for folder in folders))
    say_peak_memory(venue)


def backlog(status):
    return int(status["executed"]) - int(status["published"])


def offer_the_close(venue):
    say("close at 40,000 and 80,000: " + summary(report_of(venue.load("close", "40000,80000", 60))))


def restart_each_role(venue):
    load = venue.load("close", 40000, 600)
    say("healthy after, in s: " + ", ".join(f"{role} {venue.restart(role):.1f}" for role in venue.roles()))
    load.kill()
    say_peak_memory(venue)


def say_peak_memory(venue):
    """Says the most that a running node of each role has held since it started."""
    say("peak MiB: " + ", ".join(f"{role} {venue.peak_memory_mib(role):.0f}" for role in venue.roles()))


def lose_every_disk(venue):
    """Says what the loss cost, at 40,000 a second."""
    venue.load("close", 40000, 600)
    before = int(venue.status()["executed"])
    wait_until(lambda: int(venue.status()["executed"]) > before + 200_000)
    executed = int(venue.status()["executed"])
    venue.stop()
    for node in venue.of("sequencer") + venue.of("archive"):
        shutil.rmtree(node["data_dir"])
    began = time.monotonic()
    recover = [venue.program, "recover", "--confirm", "--json", "--dir", venue.dir]
    kept = json.loads(subprocess.check_output(recover))["kept_through"]
    say(f"{executed} executed just before every disk was lost. Kept {kept}, in {time.monotonic() - began:.1f} s")
    venue.start()


def drain(venue):
    venue.stop()
    venue.start("--slot-ms", DRAINING_SLOT_MS)
    first, began = venue.status(), time.monotonic()
    deadline = began + venue.arguments.drain_seconds
    while (status := venue.status())["final"] != status["executed"] and time.monotonic() < deadline:
        say(f"final {int(status['final']):,}, stored {int(status['stored']):,}")
        time.sleep(30)
    drained, seconds = int(status["final"]) - int(first["final"]), time.monotonic() - began
    say(f"drained {drained:,} in {seconds:.0f} s; {backlog(status):,} are left")
    say_peak_memory(venue)


def audit(venue):
    began = time.monotonic()
    options = ["--snapshot", f"file://{venue.dir}/store", "--threads", venue.arguments.audit_threads]
    report = subprocess.check_output(venue.command("audit", *options), text=True)
    say(f"audit passed in {time.monotonic() - began:.0f} s: {report.strip()}")


STEPS = {
    "build": build_backlog,
    "close": offer_the_close,
    "restart": restart_each_role,
    "lose": lose_every_disk,
    "drain": drain,
    "audit": audit,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", default="target/release/keelhaul")
    parser.add_argument("--transactions", type=int, default=400_000_000)
    parser.add_argument("--accounts", type=int, default=3_000_000)
    parser.add_argument("--executors", type=int, default=8)
    parser.add_argument("--rate", type=int, default=1_500_000, help="at which the backlog is built")
    parser.add_argument("--drain-seconds", type=int, default=7200, help="after which the audit checks what is final")
    parser.add_argument("--audit-threads", type=int, default=8)
    parser.add_argument("--replicas", type=int, default=3, help="of the sequencer, the archive and the ledger")
    parser.add_argument("--dir", type=Path, help="the venue's folder, which is kept")
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=list(STEPS))
    arguments = parser.parse_args()
    with BackloggedVenue(arguments) as venue:
        for step in arguments.steps:
            STEPS[step](venue)


if __name__ == "__main__":
    main()
