"""What the `settle-*` scripts share: a small venue of real processes, and the base ledger's HTTP port."""

import base64
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path


class SetUpFailed(Exception):
    """The script did not get as far as its question."""


def wait_for(what, condition, seconds=60):
    deadline = time.monotonic() + seconds
    while not (found := condition()):
        if time.monotonic() > deadline:
            raise SetUpFailed(f"waited {seconds} s for {what}")
        time.sleep(0.03)
    return found


def holds_within(seconds, condition):
    try:
        return wait_for("", condition, seconds)
    except SetUpFailed:
        return None


def call(url, path, key=None, body=None, timeout=10):
    """The HTTP status and the body. The status is 0 if no answer came."""
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=timeout)
    headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {key}"} if key else {})}
    headers["Keelhaul-Allow-Stale"] = "true"
    try:
        connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
        answer = connection.getresponse()
        text = answer.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()
    return answer.status, json.loads(text) if text.startswith("{") else text


def leb(number):
    out = bytearray()
    while number >= 0x80:
        out.append(number & 0x7F | 0x80)
        number >>= 7
    return bytes(out + bytes([number]))


def large_rule(size=65_000):
    """A valid rule that returns 0, filled up with a custom section that cannot be compressed."""

    def section(kind, body):
        return bytes([kind]) + leb(len(body)) + body

    module = b"\0asm\1\0\0\0" + section(1, b"\1\x60\7" + b"\x7e" * 7 + b"\1\x7e") + section(3, b"\1\0")
    module += section(7, b"\1\5check\0\0") + section(10, b"\1\4\0\x42\0\x0b") + section(0, b"\1x" + os.urandom(size))
    return base64.b64encode(module).decode()


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class Venue:
    running = []

    def __init__(self, program, folder):
        self.program, self.dir, self.parent, self.pids, self.children = program, Path(folder), None, {}, []
        self.store = f"file://{self.dir}/store"
        Venue.running.append(self)

    def up(self, slot_ms, *settings, shape=("--executors", 2, "--gateways", 1)):
        file = self.dir / "cluster.json"
        before = file.exists() and file.read_text()
        words = [
            self.program,
            "up",
            "--dir",
            self.dir,
            "--slot-ms",
            slot_ms,
            *shape,
            *(f"--set={it}" for it in settings),
        ]
        self.parent = self.spawn(words)
        wait_for("up", lambda: self.parent.poll() is not None or file.exists() and file.read_text() != before, 90)
        if self.parent.poll() is not None:
            raise SetUpFailed("up failed: " + self.dir.with_suffix(".out").read_text()[-400:])
        cluster = json.loads(file.read_text())
        self.gateways, self.ledgers, self.keys = cluster["gateways"], cluster["ledgers"], cluster["keys"]
        self.nodes = {node["name"]: node for node in cluster["nodes"]}
        self.pids = {name: node["pid"] for name, node in self.nodes.items()}
        return self

    def spawn(self, words):
        with open(self.dir.with_suffix(".out"), "a") as out:
            self.children.append(subprocess.Popen([str(word) for word in words], stdout=out, stderr=out))
        return self.children[-1]

    def named(self, *roles):
        return [name for name, node in self.nodes.items() if node["role"] in roles]

    def kill(self, *names):
        pids = [self.pids.pop(name) for name in names if name in self.pids]
        for pid in filter(is_running, pids):
            os.kill(pid, signal.SIGKILL)
        wait_for("nodes to die", lambda: not any(map(is_running, pids)))

    def start(self, *names):
        for name in names:
            self.pids[name] = self.spawn(self.nodes[name]["command"]).pid

    def stop(self):
        self.kill(*list(self.pids))
        for child in self.children:
            child.kill()
            child.wait()
        self.children.clear()

    def run(self, *words, seconds=60):
        """Runs a command that reads the ledger, knowing nothing but its addresses."""
        words = [self.program, *map(str, words), "--ledger", ",".join(self.ledgers)]
        return subprocess.run(words, capture_output=True, text=True, timeout=seconds)

    def try_submit(self, *transactions):
        return call(self.gateways[0], "/v1/transactions", self.keys["0"], {"txs": list(transactions)})

    def submit(self, *transactions):
        """Gives the last sequence number. Only a refusal is tried again."""
        for _ in range(300):
            status, answer = self.try_submit(*transactions)
            if status == 200:
                return int(answer["results"][-1]["seq"])
            if status not in (429, 503):
                break
            time.sleep(0.1)
        raise SetUpFailed(f"a submission got {status}: {answer}")

    def fund(self, amount):
        return self.submit(
            {"op": "open_accounts", "first": 1, "count": 10, "broker": 1},
            {"op": "list_asset", "asset": 1, "symbol": "USD", "kind": "cash"},
            {"op": "issue", "asset": 1, "first": 1, "count": 10, "amount": amount},
        )

    def status(self):
        return wait_for(
            "the status", lambda: (said := call(self.gateways[0], "/v1/status", self.keys["0"]))[0] == 200 and said[1]
        )

    def stage(self, name):
        return int(self.status()[name])

    def wait_final(self, seconds=90):
        target = self.stage("sequenced")
        wait_for(f"transaction {target} to be final", lambda: self.stage("final") >= target, seconds)

    def metric(self, name, metric):
        status, text = call(self.nodes[name]["url"], "/metrics", timeout=3)
        lines = text.splitlines() if status == 200 else []
        return next(
            (float(line.split()[-1]) for line in lines if line.split("{")[0].split(" ")[0].endswith(metric)), None
        )

    def ask_ledger(self, path, body=None, as_venue=False):
        token = json.loads((self.dir / "plan.json").read_text())["secrets"]["ledger_token"] if as_venue else None

        def attempt():
            answers = (call(url, path, token, body) for url in self.ledgers)
            return next((answer for status, answer in answers if status not in (0, 503)), None)

        return wait_for(f"the ledger to answer {path}", attempt)

    def head(self):
        return self.ask_ledger("/v1/head")["head"]

    def payloads(self):
        """Of the venue's final entries."""
        entries, top = [], self.head()["finalized"]["height"]
        while len(entries) < top:
            entries += self.ask_ledger(f"/v1/entries?from={len(entries) + 1}&limit=8")["reply"]["entries"]
        return [base64.b64decode(entry["payload"]) for entry in entries[:top] if entry["author"] == "venue"]

    def append(self, *payloads):
        """Posts entries with the venue's ledger token, as a dishonest venue would, and waits until they are final."""
        for payload in payloads:

            def attempt():
                head = self.head()
                tip = ([head["finalized"]] + head["recent"] + head["pending"])[-1]
                body = {
                    "height": tip["height"] + 1,
                    "parent": tip["hash"],
                    "payload": base64.b64encode(payload).decode(),  # noqa: B023
                }
                return self.ask_ledger("/v1/append", body, as_venue=True)["reply"].get("accepted")

            last = wait_for("an append", attempt)
        wait_for("the entries to be final", lambda: self.head()["finalized"]["height"] >= last["height"])


def main(check):
    """`check` gets the program and a folder, and returns what it saw of the bug, or nothing."""
    folder = Path(tempfile.mkdtemp(prefix="settle-"))
    try:
        seen = check(os.path.abspath(sys.argv[1]), folder)
        print(f"BUG: {seen}" if seen else "correct")
        code = 1 if seen else 0
    except (SetUpFailed, subprocess.TimeoutExpired) as failure:
        print(f"the set-up did not work: {failure}")
        code = 2
    finally:
        for venue in Venue.running:
            venue.stop()
        shutil.rmtree(folder, ignore_errors=True)
    sys.exit(code)
