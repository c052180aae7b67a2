"""A venue that `keelhaul init` made, on loopback addresses under TLS, whose nodes may each run another release."""

import json
import os
import signal
import subprocess
import threading
import urllib.error
import urllib.request
from pathlib import Path

from venue import Venue, is_healthy, summary, wait_until

MACHINES = """\
127.0.53.[1-3]  sequencer executor archive ledger
127.0.53.[1-2]  gateway poster
127.0.53.[2-3]  resolver
127.0.53.3      executor referee
"""


class Deployment(Venue):
    """`program` is the release of the operator's commands. The load always comes from the first one."""

    def __init__(self, program, folder, accounts):
        workload = ["--workload", "close", "--param", 10, "--accounts", accounts]
        super().__init__(program, program, [], workload, kept=folder, seconds_max=300)
        self.dir.joinpath("logs").mkdir(parents=True)
        self.nodes, self.machines = [], MACHINES

    def start(self):
        self.init("--tls", "--slot-ms", 300, "--store", self.dir.joinpath("store").as_uri())
        for node in self.nodes:
            self.launch(node)
        self.run("bootstrap", "--dir", ".")
        self.await_health(*self.nodes)

    def attempt(self, *words, program=None):
        command = [program or self.program, *map(str, words)]
        return subprocess.run(command, cwd=self.dir, capture_output=True, text=True, timeout=3 * self.seconds_max)

    def run(self, *words, program=None):
        done = self.attempt(*words, program=program)
        assert done.returncode == 0, f"{done.args}: {done.stdout}{done.stderr}"
        return done.stdout

    def ask(self, *words, program=None):
        return self.run(*words, "--cluster", self.manifest, program=program)

    def init(self, *flags):
        self.dir.joinpath("machines.txt").write_text(self.machines)
        self.run("init", "machines.txt", "--dir", ".", *flags)
        self.reread()

    def reread(self):
        self.cluster = json.loads(Path(self.manifest).read_text())
        known = {node["name"]: node for node in self.nodes}
        listed = self.cluster["nodes"] + self.cluster.get("later_nodes", [])
        self.nodes = [known.get(node["name"], dict(node)) for node in listed]
        trusted = self.dir / "monitoring-ca.pem"
        trusted.with_suffix(".new").write_text(self.cluster["monitoring_ca"])
        os.environ["SSL_CERT_FILE"] = str(trusted.with_suffix(".new").replace(trusted))

    def launch(self, node, program=None):
        name = node["name"]
        with self.log(node).open("a") as log:
            flags = "--config", self.dir / f"config/{name}.toml", "--data-dir", self.dir / f"data/{name}"
            node["process"] = self.spawn(program or self.program, "node", *flags, stderr=log)
        node["pid"] = node["process"].pid

    def log(self, node):
        return self.dir / f"logs/{node['name']}.log"

    def await_health(self, *nodes):
        def is_ready(node):
            assert node["process"].poll() is None, f"{node['name']} has stopped: {self.log(node).read_text()[-999:]}"
            return is_healthy(node)

        self.wait(lambda: all(map(is_ready, nodes)))

    def wait(self, condition):
        wait_until(condition, self.seconds_max, period=0.1)

    def start_nodes(self, *nodes):
        for node in nodes:
            self.launch(node)
        self.await_health(*nodes)

    def stop_nodes(self, *nodes):
        for node in nodes:
            self.stop_node(node, signal.SIGTERM)

    def call(self, key, path, body=None):
        """The answer or the error of one HTTP call. `key` may be a broker's number."""
        headers = {"Authorization": f"Bearer {self.cluster['keys'].get(str(key), key)}", "Keelhaul-Allow-Stale": "true"}
        url, data = f"{self.cluster['gateways'][-1]}/v1/{path}", body and json.dumps(body).encode()
        request = urllib.request.Request(url, data, headers | {"Content-Type": "application/json"})
        try:
            return json.load(urllib.request.urlopen(request, timeout=60))
        except urllib.error.HTTPError as refusal:
            return json.load(refusal)

    def reached(self, stage):
        return int(self.call(0, "status").get(stage, 0))

    def settle(self, *stages):
        """Waits until all that is executed by now has reached these stages."""
        last = self.reached("executed")
        self.wait(lambda: all(self.reached(stage) >= last for stage in stages))


class Repeater(threading.Thread):
    """Does something again and again in the background, until it fails or is told to finish."""

    def __init__(self, step):
        super().__init__(daemon=True)
        self.step, self.is_over, self.failure = step, threading.Event(), None
        self.start()

    def run(self):
        try:
            while not self.is_over.wait(0.05):
                self.step()
        except Exception as failure:
            self.failure = failure

    def check(self):
        if self.failure:
            raise self.failure

    def finish(self):
        self.is_over.set()
        self.join()
        self.check()


class Load:
    """Runs of the old `bench`, with ids and on streams. They differ in length, so one covers the other's breaks."""

    def __init__(self, venue):
        self.venue, self.reports = venue, []

    def offer(self, rate, seconds, protocol="session"):
        flags = "--rate", rate, "--seconds", seconds, "--protocol", protocol, "--reads", 200
        report = self.venue.bench("--skip-setup", "--shared-connections", *flags)
        assert report["refused"] == report["unknown"] == 0, summary(report)
        self.reports.append(report)

    def keep_up(self, rate):
        return [Repeater(lambda: self.offer(rate // 2, 17)), Repeater(lambda: self.offer(rate // 2, 11, "streams"))]

    def confirmed(self):
        return sum(report["confirmed"] for report in self.reports)
