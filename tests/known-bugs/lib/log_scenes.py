"""What the `log-*` scripts share: a venue that `init` makes from a list of machines, each a loopback address."""

import json
import os
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import log
from log import SetUpFailed, call, code_of, holds_within, new_id, wait_for  # noqa: F401

OTHERS = "127.0.0.1 gateway resolver*2 executor*2 archive*3 poster referee\n"


def machines(sequencers=(1, 2, 3), ledgers=(1, 2, 3)):
    """Sequencers run at 127.0.1.N, and ledgers at 127.0.2.N."""
    lines = [f"127.0.1.{it} sequencer\n" for it in sequencers] + [f"127.0.2.{it} ledger\n" for it in ledgers]
    return OTHERS + "".join(lines)


def need(condition, what):
    if not condition:
        raise SetUpFailed(what)


class Venue(log.Venue):
    def __init__(self, program, work):
        self.program, self.work, self.dir = program, work, work / "venue"
        self.nodes, self.pids, self.children, self.environment = {}, {}, [], dict(os.environ)

    def init(self, listing, *flags):
        """Running nodes read their files where `init` writes them, so this also copies the files out."""
        (self.work / "machines.txt").write_text(listing)
        store = f"file://{self.work}/store"
        done = self.run("init", self.work / "machines.txt", "--dir", self.dir, "--store", store, *flags)
        need(done.returncode == 0, f"init failed: {done.stderr}")
        cluster = json.loads((self.dir / "cluster.json").read_text())
        self.gateways, self.keys = cluster["gateways"], cluster["keys"]
        self.nodes.update({node["name"]: node for node in cluster["nodes"]})

    def up(self, _flag, _executors, listing, *flags):
        self.init(listing, *flags)
        self.start(self.nodes)
        done = self.run("bootstrap", "--dir", self.dir)
        need(done.returncode == 0, f"bootstrap failed: {done.stderr}")

    def data(self, name):
        return self.work / "data" / name

    def log_of(self, name):
        return (self.work / f"{name}.log").read_text()

    def start(self, names):
        for name in names:
            files = ["--config", self.dir / "config" / f"{name}.toml", "--log-file", self.work / f"{name}.log"]
            self.pids[name] = self.spawn([self.program, "node", *files, "--data-dir", self.data(name)]).pid

    def health(self, name):
        return call(self.nodes[name]["url"], "/health")

    def serves_within(self, seconds):
        """Whether a payment is acknowledged. `last` is the last answer."""

        def attempt():
            self.last = self.pay(new_id())
            return self.last[0] == 200

        return holds_within(seconds, attempt)


class Trickle(threading.Thread):
    """Sends one payment after another while a `with` lasts, and counts the answers by their codes."""

    def __init__(self, venue, pause=0.01):
        super().__init__(daemon=True)
        self.venue, self.pause, self.codes, self.is_over = venue, pause, Counter(), False

    def run(self):
        while not self.is_over:
            self.codes[code_of(self.venue.pay(new_id()))] += 1
            time.sleep(self.pause)

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.is_over = True
        self.join()


def main(scenario):
    """Runs a scenario, which returns what was wrong, if anything was. It is told whether to leave its trigger out."""
    work, venue = Path(tempfile.mkdtemp(prefix="keelhaul-log-")), None
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        venue = Venue(str(Path(sys.argv[1]).resolve()), work)
        wrong = scenario(venue, os.environ.get("CONTROL") == "1")
    except Exception as error:
        print(f"the set-up did not work: {error!r}")
        sys.exit(2)
    finally:
        if venue:
            venue.stop()
        shutil.rmtree(work, ignore_errors=True)
    print(f"BUG: {wrong}" if wrong else "correct")
    sys.exit(1 if wrong else 0)
