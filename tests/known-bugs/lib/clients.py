"""What the clients-*.py scripts share: a small venue of real processes, and a TCP proxy that can lose answers."""

import collections
import contextlib
import fcntl
import http.client
import itertools
import json
import os
import queue
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path

FUNDS = 1_000_000_000
# A rule that allows everything, and has a loop, so that a venue cannot tell that it is quick without running it.
RULE = "AGFzbQEAAAABDAFgB35+fn5+fn4BfgMCAQAHCQEFY2hlY2sAAAoNAQsAA0BBAA0AC0IACw=="


class SetUp(Exception):
    """The scene could not be made."""


def python_client():
    """The project's own Python client. It needs aiohttp, which ./test installs."""
    sys.path.insert(0, str(Path("clients/python/src").resolve()))
    try:
        import keelhaul
    except ImportError as error:
        raise SetUp(f"run this from the project's root, with aiohttp installed: {error}") from None
    return keelhaul


def wait_for(what, condition, seconds=60):
    deadline = time.monotonic() + seconds
    while not (found := condition()):
        if time.monotonic() > deadline:
            raise SetUp(f"waited {seconds} s for {what}")
        time.sleep(0.1)
    return found


def transfer(giver, taker, amount, **more):
    return {"op": "transfer", "from": giver, "to": taker, "asset": 1, "amount": amount, **more}


class Venue:
    """Broker 1 carries accounts 1 to 999, and broker 2 account 1000. Each holds FUNDS of asset 1, a fund."""

    def __init__(self, program, folder, *flags):
        self.program, self.folder, self.dir = program, folder, folder / "venue"
        self.file, self.children = self.dir / "cluster.json", []
        self.flags = ["--executors", "1", "--posters", "1", "--ledgers", "1", *flags]

    def start(self):
        self.spawn([self.program, "up", "--dir", self.dir, *self.flags])
        wait_for("the venue", lambda: self.file.exists() or self.children[0].poll() is not None, 90)
        if not self.file.exists():
            raise SetUp((self.folder / "output").read_text())
        self.cluster = json.loads(self.file.read_text())
        self.gateways, self.keys = self.cluster["gateways"], self.cluster["keys"]
        self.nodes = {node["name"]: node for node in self.cluster["nodes"]}
        self.as_venue(
            {"op": "open_accounts", "first": 1, "count": 999, "broker": 1},
            {"op": "open_accounts", "first": 1000, "broker": 2},
            {"op": "list_asset", "asset": 2, "symbol": "EUR", "kind": "cash"},
            {"op": "list_asset", "asset": 1, "symbol": "F", "kind": "fund", "cash": 2, "issuer": 1, "price": 1},
            {"op": "issue", "asset": 1, "first": 1, "count": 1000, "amount": FUNDS},
        )

    def spawn(self, command):
        with open(self.folder / "output", "a") as output:
            self.children.append(subprocess.Popen(list(map(str, command)), stdout=output, stderr=output))
        return self.children[-1]

    def stop(self):
        for child in reversed(self.children):
            child.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.wait(20)
            child.kill()
            child.wait()

    def signal(self, name, number):
        os.kill(self.nodes[name]["pid"], number)

    def kill(self, *names):
        for name in names:
            self.signal(name, signal.SIGKILL)

    def restart(self, name):
        self.nodes[name]["pid"] = self.spawn(self.nodes[name]["command"]).pid

    def run(self, *words, cluster=None, timeout=150, **options):
        command = [self.program, *map(str, words), "--cluster", str(cluster or self.file)]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)

    def write(self, name, txs):
        (self.folder / name).write_text("".join(json.dumps(tx) + "\n" for tx in txs))
        return self.folder / name

    def as_venue(self, *txs):
        file = self.write("set-up.jsonl", [{**tx, "by": 0} for tx in txs])
        done = self.run("submit", file, "--stream", f"set-up-{time.time_ns()}")
        if done.returncode != 0:
            raise SetUp(done.stderr)

    def set_rule(self):
        """Gives asset 1 a rule, and waits until every gateway finds 2,500 transfers too large."""
        self.as_venue(
            {"op": "install_rule", "rule": 1, "wasm": RULE}, {"op": "set_rule", "asset": 1, "rule": 1, "charge_max": 0}
        )
        probe = {"txs": [transfer(998, 999, 1)] * 2500}
        for url in self.gateways:
            wait_for("too_large", lambda url=url: self.call("/v1/transactions", probe, 1, url)[0] == 413)

    def call(self, path, body=None, broker=0, url=None):
        connection = http.client.HTTPConnection((url or self.gateways[0]).removeprefix("http://"), timeout=10)
        try:
            headers = {"Authorization": f"Bearer {self.keys[str(broker)]}"}
            connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
            answer = connection.getresponse()
            return answer.status, json.loads(answer.read())
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def received(self, account):
        """How much more than at the start an account holds."""

        def query():
            answers = (self.call("/v1/query", {"accounts": [account]}, url=url) for url in self.gateways)
            return next((answer for status, answer in answers if status == 200), None)

        return int(wait_for("a query", query)["accounts"][0]["balances"]["1"]) - FUNDS

    def cluster_file(self, name, gateways):
        (self.folder / name).write_text(json.dumps({**self.cluster, "gateways": gateways}))
        return self.folder / name


class Proxy:
    """Stands before one gateway. While `loses_answers` is set, requests get through and nothing comes back."""

    def __init__(self, url, delay=0.0):
        self.delay = delay
        host, port = url.removeprefix("http://").split(":")
        self.target, self.loses_answers, self.sockets = (host, int(port)), False, []
        # Called with each piece of an answer. It may set `loses_answers`, which then holds for that piece too.
        self.on_answer = lambda data: None
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def break_connections(self):
        sockets, self.sockets = self.sockets, []
        for end in sockets:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def _accept(self):
        while True:
            near, _ = self.listener.accept()
            try:
                far = socket.create_connection(self.target)
            except OSError:
                near.close()
                continue
            self.sockets += [near, far]
            for source, sink in ((near, far), (far, near)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pump, args=(source, sink, source is far), daemon=True).start()

    def _pump(self, source, sink, is_answer):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(self.delay)
                if is_answer:
                    self.on_answer(data)
                if not (is_answer and self.loses_answers):
                    sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Driver:
    """One client, worked through the conformance suite's driver. crates/cli/tests/clients/driver.rs has the
    commands.
    """

    def __init__(self, venue, command, cluster_file=None, timeout=10):
        words = [*command, str(cluster_file or venue.file), str(timeout), "wait"]
        environment = {**os.environ, "PYTHONPATH": "clients/python/src"}
        self.process = subprocess.Popen(
            words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment
        )
        venue.children.append(self.process)
        self.answers, self.tags = collections.defaultdict(queue.Queue), itertools.count()
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self):
        for line in self.process.stdout:
            tag, _, answer = line.strip().partition(" ")
            self.answers[tag].put(answer)

    def send(self, command):
        answers = self.answers[tag := str(next(self.tags))]
        self.process.stdin.write(f"{tag} {command}\n")
        self.process.stdin.flush()
        return answers

    def ask(self, command, seconds=60):
        return self.send(command).get(timeout=seconds)


def build_offline(language, *command):
    try:
        done = subprocess.run(command, capture_output=True, text=True, env={**os.environ, "GOPROXY": "off"})
    except OSError as error:
        raise SetUp(f"{language}'s driver cannot be built; run ./test first: {error}") from None
    if done.returncode != 0:
        raise SetUp(
            f"{language}'s driver does not build without the network; "
            f"run ./test first: {(done.stdout + done.stderr)[-400:]}"
        )


def languages(venue):
    """The command of each client's driver. Go's and Java's are built from what ./test has downloaded."""
    python_client()
    go, java, built = str(venue.folder / "go-driver"), venue.folder / "java-driver", Path("clients/java/target")
    build_offline("Go", "go", "-C", "clients/go", "build", "-buildvcs=false", "-o", go, "./internal/driver")
    # Scripts that run side by side share Maven's folder, so each builds in turn, and runs a copy.
    with open("clients/java/pom.xml") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        build_offline("Java", "mvn", "--quiet", "--offline", "--file", "clients/java", "package")
        shutil.copytree(built / "test-classes", java)
        for jar in built.glob("*.jar"):
            shutil.copy(jar, java)
    return {
        "Python": [sys.executable, "-B", "clients/python/tests/driver.py"],
        "Go": [go],
        "Java": ["java", "--class-path", f"{java}/*:{java}", "Driver"],
    }


def new_id():
    bits = time.time_ns() // 1_000_000 << 80 | 7 << 76 | secrets.randbits(12) << 64 | 1 << 63 | secrets.randbits(62)
    return str(uuid.UUID(int=bits))


def main(scene, *flags):
    """Runs `scene` on a new venue. It returns what it saw if that is wrong, and None if all is well."""
    if len(sys.argv) < 2:
        sys.exit(f"usage: {sys.argv[0]} PROGRAM")
    folder = Path(tempfile.mkdtemp(prefix="keelhaul-bug-"))
    venue = Venue(str(Path(sys.argv[1]).resolve()), folder, *flags)
    try:
        venue.start()
        wrong = scene(venue)
        code, last = (1, f"BUG: {wrong}") if wrong else (0, "correct")
    except Exception as error:
        traceback.print_exc()
        code, last = 2, f"the set-up did not work: {error!r}"
    finally:
        venue.stop()
        shutil.rmtree(folder, ignore_errors=True)
    print(last, flush=True)
    os._exit(code)
