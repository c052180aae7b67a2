"""What the store-*.py scripts share: a small venue of real processes, made with `keelhaul up` in a temporary folder."""

import base64
import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from pathlib import Path

# With these the archives and the sequencers let old history go as soon as they may.
PRUNING = [
    "archive.history_bytes=1",
    "archive.history_ms=1",
    "archive.history_batches=1",
    "archive.checkpoint_grace_ms=500",
    "sequencer.segment_bytes=65536",
]
SET_UP = [
    {"op": "list_asset", "asset": 1, "symbol": "EUR", "kind": "cash"},
    {"op": "open_accounts", "first": 10, "count": 10, "broker": 1},
    {"op": "issue", "asset": 1, "first": 10, "count": 10, "amount": 1_000_000_000},
]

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


def new_id(age=0.0):
    chance = int.from_bytes(os.urandom(10), "big") & ~(0xF << 76 | 3 << 62)
    return str(uuid.UUID(int=int((time.time() - age) * 1000) << 80 | 7 << 76 | 2 << 62 | chance))


def code_of(body):
    return body["error"]["code"] if isinstance(body, dict) and "error" in body else None


def call(url, path, key=None, body=None, method=None):
    """The HTTP status and the body. The status is 0 if no answer came."""
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=12)
    headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {key}"} if key else {})}
    headers["Keelhaul-Allow-Stale"] = "true"
    try:
        connection.request(method or ("POST" if body else "GET"), path, body and json.dumps(body), headers)
        answer = connection.getresponse()
        text = answer.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()
    return answer.status, json.loads(text) if text.startswith("{") else text


def is_running(pid):
    try:
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
        return len(tasks) > 1 or Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def flip_a_bit(path, offset=None):
    data = bytearray(path.read_bytes())
    data[len(data) // 2 if offset is None else offset] ^= 1
    path.write_bytes(data)


def first_of(path):
    """The first transaction of a file of the tables."""
    return int(path.name.removesuffix(".parquet"))


def parquet_rows(path):
    """`num_rows` from a Parquet file's footer, which is in Thrift's compact encoding."""
    data = path.read_bytes()
    footer = iter(data[-8 - int.from_bytes(data[-8:-4], "little") :])

    def varint():
        value = 0
        for shift in itertools.count(0, 7):
            value |= ((byte := next(footer)) & 127) << shift
            if byte < 128:
                return value

    def read(kind):
        if kind == 3:
            return next(footer)
        if kind in (4, 5, 6):
            return varint() >> 1
        if kind == 8:
            return bytes(itertools.islice(footer, varint()))
        if kind == 9:
            head = next(footer)
            return [read(head & 15) for _ in range(varint() if head >> 4 == 15 else head >> 4)]
        if kind == 12:
            return dict(fields())

    def fields():
        number = 0
        while head := next(footer):
            number = number + (head >> 4) if head >> 4 else varint() >> 1
            yield number, read(head & 15)

    return next(value for number, value in fields() if number == 3)


class Venue:
    def __init__(self, program, work):
        self.program, self.work = program, work
        self.dir = work / "venue"
        self.store = self.dir / "store"
        self.nodes, self.pids, self.children, self.amounts = {}, {}, [], itertools.count(1)
        self.flags = []  # More for `up`.

    def spawn(self, command):
        with open(self.work / "stderr.txt", "a") as output:
            self.children.append(subprocess.Popen([str(word) for word in command], stdout=output, stderr=output))
        return self.children[-1]

    def try_up(self, settings=(), slot_ms=300):
        file = self.dir / "cluster.json"
        before = file.exists() and file.read_text()
        shape = ["--executors", 2, "--gateways", 1, "--slot-ms", slot_ms, *(f"--set={s}" for s in settings)]
        parent = self.spawn([self.program, "up", "--dir", self.dir, *shape, *self.flags])
        within(60, lambda: parent.poll() is not None or file.exists() and file.read_text() != before)
        if parent.poll() is not None or not file.exists():
            return False
        cluster = json.loads(file.read_text())
        self.gateway, self.keys = cluster["gateways"][0], cluster["keys"]
        self.nodes = {node["name"]: node for node in cluster["nodes"]}
        self.pids = {name: node["pid"] for name, node in self.nodes.items()}
        return True

    def up(self, *arguments, **named):
        need(self.try_up(*arguments, **named), f"up failed: {(self.work / 'stderr.txt').read_text()[-400:]}")

    def begin(self, *arguments, **named):
        self.up(*arguments, **named)
        need(self.ask("/v1/transactions", 0, {"id": new_id(), "txs": SET_UP})[0] == 200, "the first request failed")

    def named(self, *roles):
        return [name for name, node in self.nodes.items() if not roles or node["role"] in roles]

    def is_up(self, name):
        return name in self.pids and is_running(self.pids[name])

    def start(self, *names):
        for name in names:
            self.pids[name] = self.spawn(self.nodes[name]["command"]).pid

    def kill(self, *names):
        for name in filter(self.is_up, names):
            os.kill(self.pids[name], signal.SIGKILL)
        wait_for("nodes to die", lambda: not any(map(self.is_up, names)))
        for name in names:
            self.pids.pop(name, None)

    def stop(self):
        self.kill(*self.pids)
        for child in self.children:
            child.kill()
            child.wait()
        self.children.clear()

    def spare_the_cores(self):
        """Stops two nodes that only repeat the work of others."""
        self.kill("referee-0", "poster-1")

    def empty(self, *names):
        for name in names:
            shutil.rmtree(self.nodes[name]["data_dir"], ignore_errors=True)

    def objects(self, *folders):
        return sorted(path for folder in folders for path in (self.store / folder).rglob("*") if path.is_file())

    def once(self, path, broker=1, body=None, method=None):
        return call(self.gateway, path, self.keys[str(broker)], body, method)

    def ask(self, path, broker=1, body=None, method=None, seconds=30):
        """Asks until the answer is no passing refusal, or the time is up."""
        last = []

        def attempt():
            last[:] = self.once(path, broker, body, method)
            return last[0] not in (0, 429, 503, 504, 507)

        within(seconds, attempt)
        return tuple(last)

    def transfers(self, count=1):
        """No two have the same amount."""
        return [
            {"op": "transfer", "from": 10, "to": 11, "asset": 1, "amount": next(self.amounts)} for _ in range(count)
        ]

    def pay(self, count=1, **reference):
        """Gives the request, and its last sequence number."""
        request = {**(reference or {"id": new_id()}), "txs": self.transfers(count)}
        status, answer = self.ask("/v1/transactions", 1, request)
        need(status == 200, f"a payment failed: {answer}")
        return request, int(answer["results"][-1]["seq"])

    def add_ballast(self, megabytes):
        """Stands in for millions of payments. An archive ends a file after 32 MiB, and prunes none before 64 MiB."""
        for _ in range(megabytes // 2):
            request = {"id": new_id(), "txs": [{"op": "install_rule", "rule": 1, "wasm": LARGE_RULE}] * 33}
            status, answer = self.ask("/v1/transactions", 0, request)
            need(status == 200, f"a large request failed: {answer}")
            time.sleep(0.05)

    def trade_until(self, what, condition, seconds=90):
        deadline = time.monotonic() + seconds
        for turn in itertools.count():
            self.pay()
            time.sleep(0.1)
            if turn % 5 == 0 and condition():
                return
            need(time.monotonic() < deadline, f"waited {seconds} s for {what}")

    def stage(self, stage):
        status, answer = self.ask("/v1/status", 0)
        need(status == 200, f"no status: {answer}")
        return int(answer[stage])

    def settle(self, *stages):
        target = self.stage("sequenced")
        for stage in stages or ("final", "stored", "backed_up"):
            wait_for(f"{stage} to reach {target}", lambda stage=stage: self.stage(stage) >= target)
        return target

    def health(self, name):
        return call(self.nodes[name]["url"], "/health")

    def metric(self, name, metric):
        status, page = call(self.nodes[name]["url"], "/metrics")
        lines = [line for line in page.splitlines() if line.startswith(f"keelhaul_{metric}{{")] if status == 200 else []
        return float(lines[0].split()[-1]) if lines else 0.0

    def recover(self, *flags, **options):
        """The exit status, the report, and what it wrote to standard error."""
        command = [self.program, "recover", "--dir", self.dir, "--json", *flags]
        done = subprocess.run(command, capture_output=True, text=True, timeout=120, **options)
        return done.returncode, json.loads(done.stdout or "{}"), done.stderr.strip()

    def must_recover(self):
        status, report, errors = self.recover("--confirm", "--take-over")
        need(status == 0, f"recover failed: {report.get('refusal')} {errors}")
        return report


def sources(report, *names):
    return {
        it["name"]: f"{it['condition']} ({it['detail']})" for it in report.get("sources", []) if it["name"] in names
    }


def main(scenario):
    """Runs a scenario, which returns what it saw go wrong."""
    if len(sys.argv) != 2:
        print(f"usage: {sys.argv[0]} PROGRAM")
        sys.exit(2)
    work = Path(tempfile.mkdtemp(prefix="keelhaul-store-"))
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
