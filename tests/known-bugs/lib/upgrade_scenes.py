"""What the `upgrade-*` scripts share: a venue from `init`, each of whose nodes may run 0.4 or the program under
test.
"""

import http.client
import json
import os
import shutil
import signal
import ssl
import sys
import tempfile
import traceback
from pathlib import Path

import ops
from ops import SetUpFailed, code_of, need, new_id, wait_for, within  # noqa: F401

CONTROL = os.environ.get("CONTROL") == "1"

# Each number is a machine.
MACHINES = """
[1-3] sequencer archive ledger
[1-2] gateway resolver executor poster
3 referee
"""
# The changelog has the ledgers and the archives upgraded before the sequencers.
ORDER = ["ledger", "archive", "sequencer", "executor", "resolver", "poster", "referee", "gateway"]


class Venue(ops.Venue):
    """`program` is the release that commands and newly started nodes run: `new` or `old`."""

    def __init__(self, program, work):
        super().__init__(program, work)
        self.new = program

    @property
    def old(self):
        return need(os.environ.get("KEELHAUL_0_4"), "KEELHAUL_0_4 must name the program of 0.4")

    def read_cluster_file(self):
        self.cluster = json.loads((self.dir / "cluster.json").read_text())
        self.gateways, self.keys = self.cluster["gateways"], self.cluster["keys"]
        self.nodes = {node["name"]: node for node in self.cluster["nodes"]}
        if self.cluster.get("ca"):
            authorities = self.cluster["ca"] + (self.cluster.get("monitoring_ca") or "")
            self.trust = ssl.create_default_context(cadata=authorities)
            self.trust.verify_flags &= ~ssl.VERIFY_X509_STRICT

    def connect(self, url):
        return super().connect(url) if url.startswith("https") else http.client.HTTPConnection(url[7:], timeout=12)

    def command(self, *arguments, **options):
        return self.run(*arguments, "--cluster", self.dir / "cluster.json", **options)

    def roll(self, program, roles=ORDER):
        """Restarts these roles' nodes with a program, one at a time."""
        self.program = program
        for name in [name for role in roles for name in self.named(role)]:
            self.kill(name)
            self.start(name)
            self.wait_healthy(name)

    def activate(self):
        done = self.command("activate", 2)
        need(done.returncode == 0, f"activate failed: {done.stderr}")

    def pay(self, broker=1, seconds=30):
        return self.ask("/v1/transactions", broker, self.payment(broker), seconds=seconds)


def main(scenario):
    """Runs a scenario, which returns what was wrong, if anything was."""
    work = Path(tempfile.mkdtemp(prefix="keelhaul-upgrade-"))
    venue = Venue(Path(sys.argv[1]).resolve(), work)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        wrong = scenario(venue)
        print(f"BUG: {wrong}" if wrong else "correct")
        status = 1 if wrong else 0
    except SetUpFailed as failure:
        print(f"the set-up did not work: {failure}")
        status = 2
    except Exception:
        traceback.print_exc()
        status = 2
    finally:
        venue.stop()
        shutil.rmtree(work, ignore_errors=True)
    sys.exit(status)
