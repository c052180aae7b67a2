#!/usr/bin/env python3
"""Builds a backlog with the default settings, restarts each role under it, recovers it from the store, and drains it.

    cargo build --release --package keelhaul && benchmarks/backlog.py --transactions 400000000

The whole cluster runs on this machine, in a folder that needs about 250 bytes for each transaction. With
`--replicas 1` it needs 130. With `--dir` the venue is kept, so that `--steps` can be taken in several runs.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

# The ledger's slot while the backlog drains. It is short enough for the posters' compression to set the pace.
DRAINING_SLOT_MS = 60
# The backlog is built by runs of the load of at most this length, each of which keeps its record in memory.
RUN_SECONDS_MAX = 60
STARTED = time.monotonic()


class Venue:
    """A cluster that `keelhaul up` runs."""

    def __init__(self, arguments, folder):
        self.arguments = arguments
        self.folder = folder
        self.cluster_file = folder / "cluster.json"
        self.up = None
        self.nodes = {}
        self.restarted = []

    def command(self, *words):
        return [self.arguments.program, *map(str, words)]

    def run(self, *words):
        return subprocess.run(self.command(*words), check=True, stdout=subprocess.PIPE, text=True).stdout

    def start(self, *options):
        """Returns the seconds until it took transactions, and until every node was healthy."""
        began = time.monotonic()
        self.cluster_file.unlink(missing_ok=True)
        command = self.command("up", "--dir", self.folder, "--executors", self.arguments.executors, *options)
        for role in "sequencers", "archives", "ledgers":
            command += [f"--{role}", str(self.arguments.replicas)]
        command += ["--base-port", str(self.arguments.base_port)]
        self.up = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        wait_until(lambda: self.cluster_file.exists() or self.up.poll() is not None)
        serving = time.monotonic() - began
        self.nodes = {node["name"]: node for node in json.loads(self.cluster_file.read_text())["nodes"]}
        wait_until(lambda: all(map(is_healthy, self.nodes.values())))
        return f"serving after {serving:.1f} s, all healthy after {time.monotonic() - began:.1f} s"

    def stop(self):
        if self.up:
            self.up.terminate()
            self.up.wait()
        for process in self.restarted:
            process.terminate()
            process.wait()

    def status(self):
        return json.loads(self.run("status", "--json", "--cluster", self.cluster_file))

    def load(self, workload, rate, seconds):
        options = ["--workload", workload, "--rate", rate, "--seconds", seconds, "--accounts", self.arguments.accounts]
        options.append("--shared-connections")
        command = self.command("bench", "--json", "--seed", 71, "--cluster", self.cluster_file, *options)
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    def restart(self, name):
        """Kills a node, starts it again, and returns the seconds until it was healthy."""
        node = self.nodes[name]
        os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: not is_healthy(node))
        began = time.monotonic()
        self.restarted.append(subprocess.Popen(node["command"]))
        node["pid"] = self.restarted[-1].pid
        wait_until(lambda: is_healthy(node))
        return time.monotonic() - began

    def size(self, path):
        return sum(file.stat().st_size for file in (self.folder / path).rglob("*") if file.is_file())


def is_healthy(node):
    try:
        return urllib.request.urlopen(node["url"] + "/health", timeout=3).status == 200
    except OSError:
        return False


def wait_until(condition, seconds_max=600):
    deadline = time.monotonic() + seconds_max
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError
        time.sleep(0.05)


def say(text):
    print(f"[{time.monotonic() - STARTED:.0f}] {text}", flush=True)


def figures(load):
    report = json.loads(load.communicate()[0])
    return " ".join(f"{name}={report[name]}" for name in ["refused", "unknown", "p50_ms", "p99_ms", "max_ms"])


def build_backlog(venue):
    wanted, rate, began = venue.arguments.transactions, venue.arguments.rate, time.monotonic()
    refused = 0
    while (missing := wanted - backlog(venue.status())) > 0:
        report = json.loads(venue.load("plain", rate, min(missing // rate + 1, RUN_SECONDS_MAX)).communicate()[0])
        refused += report["refused"]
        if report["confirmed"] == 0:
            raise SystemExit(f"the venue takes no more: {report}")
    status = venue.status()
    metrics = urllib.request.urlopen(venue.nodes["gateway-0"]["url"] + "/metrics").read().decode().splitlines()
    braked = sum(float(line.split()[-1]) for line in metrics if 'code="settlement_backlog"' in line)
    say(f"{backlog(status):,} wait after {time.monotonic() - began:.0f} s, in {int(status['backlog_bytes']):,} bytes")
    say(f"refused {refused:,}, of which {braked:.0f} for the backlog")
    folders = ["data/sequencer-0", "data/archive-0", "store/backup", "store/snapshots", "store"]
    say("GB: " + ", ".join(f"{folder} {venue.size(folder) / 1e9:.1f}" for folder in folders))
    say_peak_memory(venue)


def backlog(status):
    return int(status["executed"]) - int(status["published"])


def offer_the_close(venue):
    say("close at 40,000 and 80,000: " + figures(venue.load("close", "40000,80000", 60)))


def restart_each_role(venue):
    load = venue.load("close", 40000, 600)
    try:
        roles = dict.fromkeys(node["role"] for node in venue.nodes.values())
        say("healthy after, in s: " + ", ".join(f"{role} {venue.restart(f'{role}-0'):.1f}" for role in roles))
    finally:
        load.kill()
    say_peak_memory(venue)


def say_peak_memory(venue):
    """Says the most that a running node of each role has held since it started."""
    memory = {}
    for node in venue.nodes.values():
        status = Path(f"/proc/{node['pid']}/status")
        if status.exists() and (peak := re.search(r"VmHWM:\s*(\d+) kB", status.read_text())):
            memory[node["role"]] = max(memory.get(node["role"], 0), int(peak[1]))
    say("peak MiB: " + ", ".join(f"{role} {size / 1024:.0f}" for role, size in memory.items()))


def lose_every_disk(venue):
    """Says what the loss cost, at 40,000 a second."""
    load = venue.load("close", 40000, 600)
    before = int(venue.status()["executed"])
    wait_until(lambda: int(venue.status()["executed"]) > before + 200_000)
    executed = int(venue.status()["executed"])
    venue.stop()
    load.kill()
    for node in venue.nodes.values():
        if node["role"] in ("sequencer", "archive"):
            shutil.rmtree(node["data_dir"])
    began = time.monotonic()
    kept = json.loads(venue.run("recover", "--confirm", "--json", "--dir", venue.folder))["kept_through"]
    say(f"{executed} executed just before every disk was lost. Kept {kept}, in {time.monotonic() - began:.1f} s")
    say("after the recovery: " + venue.start())


def drain(venue):
    venue.stop()
    say("with short slots: " + venue.start("--slot-ms", DRAINING_SLOT_MS))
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
    options = ["--snapshot", f"file://{venue.folder}/store", "--threads", venue.arguments.audit_threads]
    report = venue.run("audit", "--json", "--cluster", venue.cluster_file, *options)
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
    parser.add_argument("--base-port", type=int, default=27_600)
    parser.add_argument("--dir", type=Path, help="the venue's folder, which is kept")
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=list(STEPS))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        venue = Venue(arguments, arguments.dir or Path(folder))
        try:
            say("started: " + venue.start())
            for step in arguments.steps:
                STEPS[step](venue)
        finally:
            venue.stop()


if __name__ == "__main__":
    main()
