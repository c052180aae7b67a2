"""What the ops-*.py scripts share: a venue made with `keelhaul init` and TLS, whose "machines" are addresses of
127.0.0.0/8.
"""

import base64
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from pathlib import Path

# Each number is a machine.
SMALL = """
[1-3] sequencer archive ledger
[1-2] gateway resolver executor
1 poster
"""

# A rule that allows everything, padded to 64 KB by a custom section.
LARGE_RULE = base64.b64encode(
    bytes.fromhex("0061736d01000000 010c0160077e7e7e7e7e7e7e017e 03020100 07090105636865636b0000 0a0601040042000b")
    + b"\x00\x80\xf8\x03\x01x"
    + bytes(64_510)
).decode()


class SetUpFailed(Exception):
    pass


def need(condition, what):
    if not condition:
        raise SetUpFailed(what)
    return condition


def within(seconds, condition):
    """Gives the condition's value as soon as it is true, or else its last one."""
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return found


def wait_for(what, condition, seconds=60):
    return need(within(seconds, condition), f"waited {seconds} s for {what}")


def new_id():
    chance = int.from_bytes(os.urandom(10), "big") & ~(0xF << 76 | 3 << 62)
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | chance))


def use_own_mounts():
    """Runs this script again where it may mount small disks, which nobody else sees."""
    if "OPS_OWN_MOUNTS" not in os.environ:
        if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
            print("the set-up did not work: this needs `unshare -rm`")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "OPS_OWN_MOUNTS": "1"})


def code_of(body):
    return body["error"]["code"] if isinstance(body, dict) and "error" in body else None


class Venue:
    def __init__(self, program, work):
        self.program, self.work, self.dir = program, work, work / "venue"
        self.network = f"127.{random.randrange(1, 250)}.{random.randrange(250)}."
        self.store = f"file://{work}/store"
        self.running, self.children, self.amounts, self.environment = {}, [], itertools.count(1), {}
        self.mounts = []
        (work / "machines").mkdir()

    def host(self, machine):
        return f"{self.network}{machine}"

    def run(self, *arguments, timeout=90):
        words, environment = [str(word) for word in (self.program, *arguments)], {**os.environ, **self.environment}
        return subprocess.run(words, capture_output=True, text=True, timeout=timeout, env=environment)

    def must(self, *arguments):
        done = self.run(*arguments)
        need(done.returncode == 0, f"{arguments[0]} failed: {done.stderr[-400:]}")
        return done.stdout

    def try_init(self, machines, *flags):
        listing = self.work / "machines.txt"
        listing.write_text("".join(f"{self.network}{line}\n" for line in machines.splitlines() if line))
        done = self.run("init", listing, "--dir", self.dir, *flags)
        if done.returncode == 0:
            self.read_cluster_file()
        return done

    def init(self, machines, *flags):
        done = self.try_init(machines, *flags)
        need(done.returncode == 0, f"init failed: {done.stderr[-400:]}")

    def read_cluster_file(self):
        cluster = json.loads((self.dir / "cluster.json").read_text())
        self.gateways, self.keys = cluster["gateways"], cluster["keys"]
        self.nodes = {node["name"]: node for node in cluster["nodes"]}
        self.trust = ssl.create_default_context(cadata=cluster["ca"] + (cluster.get("monitoring_ca") or ""))
        self.trust.verify_flags &= ~ssl.VERIFY_X509_STRICT

    def file(self, name):
        """A node's configuration, on its own machine."""
        return self.work / "machines" / f"{name}.toml"

    def data(self, name):
        return self.work / "machines" / f"{name}.data"

    def give_disks(self, role, megabytes):
        for name in (f"{role}-{index}" for index in range(3)):
            self.data(name).mkdir()
            done = subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", self.data(name)])
            need(done.returncode == 0, "cannot mount a tmpfs")
            self.mounts.append(self.data(name))

    def free_megabytes(self):
        return [shutil.disk_usage(mount).free >> 20 for mount in self.mounts]

    def add_ballast(self, rules, gateway=0):
        """Installs these rules, of 64 KB each. That stands in for millions of payments."""
        installs = [{"op": "install_rule", "rule": rule, "wasm": LARGE_RULE} for rule in rules]
        time.sleep(0.1)
        return self.once("/v1/transactions", 0, {"id": new_id(), "txs": installs}, gateway)

    def log(self, name):
        path = self.work / "machines" / f"{name}.log"
        return path.read_text(errors="replace") if path.exists() else ""

    def copy_out(self, *names):
        for name in names or self.nodes:
            draft = self.work / "draft"
            shutil.copy(self.dir / "config" / f"{name}.toml", draft)
            draft.replace(self.file(name))

    def start(self, *names, before=()):
        for name in names or self.nodes:
            with open(self.work / "machines" / f"{name}.log", "a") as log:
                command = [*before, self.program, "node", "--config", self.file(name), "--data-dir", self.data(name)]
                environment = {**os.environ, **self.environment}
                self.running[name] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
            self.children.append(self.running[name])

    def is_up(self, name):
        return name in self.running and self.running[name].poll() is None

    def kill(self, *names):
        for name in names or list(self.running):
            self.running[name].kill()
            self.running.pop(name).wait()

    def stop(self):
        for child in self.children:
            child.kill()
        for child in self.children:
            child.wait()
        for mount in self.mounts:
            subprocess.run(["umount", mount])

    def named(self, *roles):
        return [name for name, node in self.nodes.items() if node["role"] in roles]

    def begin(self, machines=SMALL, *flags, brokers=(1, 2), slot_ms=600):
        """Starts a new venue. Broker B carries the accounts from 10 * B on, and each has a billion euros."""
        self.init(machines, "--tls", "--store", self.store, "--slot-ms", slot_ms, *flags)
        self.copy_out()
        self.start()
        self.must("bootstrap", "--dir", self.dir)
        self.wait_healthy()
        set_up = [{"op": "list_asset", "asset": 1, "symbol": "EUR", "kind": "cash"}]
        for broker in brokers:
            set_up.append({"op": "open_accounts", "first": 10 * broker, "count": 10, "broker": broker})
            set_up.append({"op": "issue", "asset": 1, "first": 10 * broker, "count": 10, "amount": 10**9})
        status, answer = self.ask("/v1/transactions", 0, {"id": new_id(), "txs": set_up})
        need(status == 200, f"the first request failed: {answer}")

    def connect(self, url):
        return http.client.HTTPSConnection(url.removeprefix("https://"), timeout=12, context=self.trust)

    def call(self, url, path, key=None, body=None, method=None, connection=None):
        """The HTTP status and the body. The status is 0 if no answer came."""
        line = connection or self.connect(url)
        headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {key}"} if key else {})}
        headers["Keelhaul-Allow-Stale"] = "true"
        try:
            line.request(method or ("POST" if body else "GET"), path, body and json.dumps(body), headers)
            answer = line.getresponse()
            text = answer.read().decode()
        except (OSError, http.client.HTTPException) as error:
            line.close()
            return 0, repr(error)
        if not connection:
            line.close()
        return answer.status, json.loads(text) if text.startswith("{") else text

    def once(self, path, broker=1, body=None, gateway=0, method=None):
        return self.call(self.gateways[gateway], path, self.keys[str(broker)], body, method)

    def ask(self, path, broker=1, body=None, gateway=0, method=None, seconds=30):
        """Asks until the answer is no passing refusal, or the time is up."""
        last = []

        def attempt():
            last[:] = self.once(path, broker, body, gateway, method)
            return last[0] not in (0, 429, 503, 504, 507)

        within(seconds, attempt)
        return tuple(last)

    def payment(self, broker=1, count=1):
        """A request within a broker's own accounts. No two transfers have the same amount."""
        transfer = {"op": "transfer", "from": 10 * broker, "to": 10 * broker + 1, "asset": 1}
        return {"id": new_id(), "txs": [{**transfer, "amount": next(self.amounts)} for _ in range(count)]}

    def stage(self, stage):
        status, answer = self.ask("/v1/status", 0)
        need(status == 200, f"no status: {answer}")
        return int(answer[stage])

    def settles(self, stage="final", seconds=30):
        target = self.stage("sequenced")
        return within(seconds, lambda: self.stage(stage) >= target)

    def health(self, name):
        return self.call(self.nodes[name]["url"], "/health")

    def wait_healthy(self, *names):
        names = names or list(self.running)
        if not within(60, lambda: all(self.health(name)[0] == 200 for name in names)):
            raise SetUpFailed(
                f"not healthy: { {name: said for name in names if (said := self.health(name))[0] != 200} }"
            )


def main(scenario):
    """Runs a scenario, which returns what it saw go wrong."""
    if len(sys.argv) < 2:
        print(f"usage: {sys.argv[0]} PROGRAM")
        sys.exit(2)
    work = Path(tempfile.mkdtemp(prefix="keelhaul-ops-"))
    venue = Venue(Path(sys.argv[1]).resolve(), work)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        wrong = scenario(venue)
        print("BUG: " + "; ".join(wrong) if wrong else "correct")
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
