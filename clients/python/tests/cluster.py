"""A real cluster, and a relay that can stand between it and a client."""

import json
import os
import signal
import subprocess
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from keelhaul import Client

# Only a broken cluster takes this long, however busy the machine.
TIMEOUT_SECONDS = 120.0
FUNDS = 1_000_000


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.01)


class ClusterTest(unittest.TestCase):
    """The tests of a class share a cluster. Broker 1 carries accounts 10 to 29, each with FUNDS of asset 1."""

    flags: tuple[str, ...] = ()
    path: Path
    manifest: dict[str, Any]

    @classmethod
    def setUpClass(cls) -> None:
        folder = tempfile.TemporaryDirectory()
        cls.addClassCleanup(folder.cleanup)
        program = os.environ.get("KEELHAUL_PROGRAM", "keelhaul")
        command = [program, "up", "--dir", folder.name, "--executors", "1", "--slot-ms", "600", *cls.flags]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        cls.addClassCleanup(process.wait)
        cls.addClassCleanup(process.terminate)
        cls.path = Path(folder.name, "cluster.json")
        until(lambda: cls.path.exists() or process.poll() is not None)
        cls.manifest = json.loads(cls.path.read_bytes())
        with Client.from_cluster_file(cls.path, timeout=TIMEOUT_SECONDS) as venue:
            venue.submit(
                [
                    {"op": "open_accounts", "first": 10, "count": 20, "broker": 1},
                    {"op": "list_asset", "asset": 1, "symbol": "EUR", "kind": "cash"},
                    {"op": "issue", "asset": 1, "first": 10, "count": 20, "amount": FUNDS},
                ]
            )

    def client(self, broker: int = 1) -> Client:
        client = Client.from_cluster_file(self.path, broker=broker, timeout=TIMEOUT_SECONDS)
        self.addCleanup(client.close)
        return client

    def signal(self, name: str, sent: signal.Signals) -> None:
        os.kill(next(node["pid"] for node in self.manifest["nodes"] if node["name"] == name), sent)


class Relay(ThreadingHTTPServer):
    """Passes requests on to a gateway, once it has met the next ones with the fates in `script`.

    A fate is `lose_answer`, `hold` (no answer, and the request waits in `held`), `pass`, `meet` (it passes once a
    second has come), `meet_and_lag` (the same, as from a distant gateway), or an error code to refuse with.
    `too_large` says that two transactions fit, and `already_applied` that two numbers are used.
    """

    def __init__(self, gateway: str, key: str) -> None:
        super().__init__(("127.0.0.1", 0), RelayHandler)
        self.gateway, self.key, self.url = gateway, key, f"http://127.0.0.1:{self.server_port}"
        self.script: list[str] = []
        self.held: list[bytes] = []
        self.last_body = b""
        # Those of the last submission's headers that a copy keeps.
        self.passed: dict[str, str] = {}
        self.meeting = threading.Barrier(2, timeout=TIMEOUT_SECONDS)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def deliver(self, body: bytes | None, path: str = "/v1/transactions") -> tuple[int, bytes]:
        """Repeats a request for as long as the cluster is too busy for it."""
        while True:
            connection = HTTPConnection(urlsplit(self.gateway).netloc)
            headers = {"Authorization": f"Bearer {self.key}", **self.passed}
            connection.request("GET" if body is None else "POST", path, body, headers)
            response = connection.getresponse()
            answer = response.status, response.read()
            connection.close()
            if response.status not in (429, 503, 504):
                return answer
            time.sleep(0.02)


class RelayHandler(BaseHTTPRequestHandler):
    server: Relay

    def do_GET(self) -> None:
        self.answer(*self.server.deliver(None, self.path))

    def do_POST(self) -> None:
        body = self.server.last_body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.passed = {name: value for name, value in self.headers.items() if name == "Keelhaul-Level"}
        fate = self.server.script.pop(0) if self.server.script else None
        if fate in ("meet", "meet_and_lag"):
            self.server.meeting.wait()
        if fate == "meet_and_lag":
            time.sleep(0.3)
        if fate in (None, "pass", "meet", "meet_and_lag"):
            self.answer(*self.server.deliver(body, self.path))
        elif fate == "lose_answer":
            self.server.deliver(body, self.path)
        elif fate == "hold":
            self.server.held.append(body)
        else:
            more = {"too_large": {"fits": 2}, "already_applied": {"next": 3}}.get(str(fate), {})
            error = {"code": fate, "message": "scripted", **more}
            self.answer(400, json.dumps({"error": error}).encode())

    def answer(self, status: int, body: bytes) -> None:
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
