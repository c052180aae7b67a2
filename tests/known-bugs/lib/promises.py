"""A venue of real processes on loopback, for the scripts promises-*.py. They need only Python and the program."""

import http.client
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


class SetUpFailed(Exception):
    pass


def holds_within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return found


def wait_for(what, condition, seconds=60):
    if not (found := holds_within(seconds, condition)):
        raise SetUpFailed(f"waited {seconds} s for {what}")
    return found


def new_id(age=0):
    bits = int((time.time() - age) * 1000) << 80 | int.from_bytes(os.urandom(10), "big")
    return str(uuid.UUID(int=bits & ~(0xF << 76 | 3 << 62) | 7 << 76 | 2 << 62))


def call(url, path, key=None, body=None, method=None, timeout=12):
    """The HTTP status and the body. The status is 0 if no answer came."""
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=timeout)
    headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {key}"} if key else {})}
    try:
        connection.request(method or ("POST" if body else "GET"), path, body and json.dumps(body), headers)
        answer = connection.getresponse()
        text = answer.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()
    return answer.status, json.loads(text) if text.startswith("{") else text.strip()


def code_of(answer):
    status, body = answer
    return "ok" if status == 200 else body["error"]["code"] if isinstance(body, dict) else "no answer"


def is_running(pid):
    try:
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
        return len(tasks) > 1 or Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


PAYMENT = {"op": "transfer", "from": 1, "to": 2, "asset": 1, "amount": 1}


class Venue:
    def __init__(self, program, folder):
        self.program, self.folder, self.dir = program, folder, folder / "venue"
        self.children, self.pids = [], {}

    def spawn(self, command):
        with open(self.folder / "output.txt", "a") as output:
            self.children.append(subprocess.Popen([str(word) for word in command], stdout=output, stderr=output))
        return self.children[-1].pid

    def begin(self, *arguments, slot_ms=1000, funded=True):
        """Starts a venue in which broker 1 has the accounts 1 and 2, with cash."""
        self.spawn([self.program, "up", "--dir", self.dir, "--slot-ms", slot_ms, *arguments])
        wait_for("up", (self.dir / "cluster.json").exists)
        cluster = json.loads((self.dir / "cluster.json").read_text())
        self.gateways, self.keys = cluster["gateways"], cluster["keys"]
        self.nodes = {node["name"]: node for node in cluster["nodes"]}
        self.pids = {name: node["pid"] for name, node in self.nodes.items()}
        txs = [
            {"op": "list_asset", "asset": 1, "symbol": "EUR", "kind": "cash"},
            {"op": "open_accounts", "first": 1, "count": 2, "broker": 1},
            {"op": "issue", "asset": 1, "first": 1, "count": 2, "amount": 10**15},
        ]
        body = {"id": new_id(), "txs": txs}
        if funded:
            wait_for("the set-up", lambda: self.call("/v1/transactions", body, broker=0)[0] == 200)
        self.wait_healthy()

    def named(self, role):
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def running(self, role):
        return [name for name in self.named(role) if name in self.pids]

    def call(self, path, body=None, broker=1, gateway=None, **options):
        url = self.nodes[gateway or self.running("gateway")[0]]["url"]
        return call(url, path, self.keys[str(broker)], body, **options)

    def pay(self, gateway=None, **fields):
        return self.call("/v1/transactions", {"id": new_id(), "txs": [PAYMENT], **fields}, gateway=gateway)

    def status(self):
        return wait_for("the status", lambda: (answer := self.call("/v1/status", broker=0))[0] == 200 and answer[1])

    def leader(self, role):
        def leads(node):
            return node["role"] == role and node["up"] and node["leader"] and node["name"] in self.pids

        return wait_for(
            "a leader", lambda: next((node["name"] for node in self.status()["nodes"] if leads(node)), None)
        )

    def health(self, name):
        return call(self.nodes[name]["url"], "/health", timeout=3)

    def wait_healthy(self):
        wait_for("health", lambda: all(self.health(name)[0] == 200 for name in self.pids))

    def signal(self, number, *names):
        for name in names:
            os.kill(self.pids[name], number)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        for name in names:
            pid = self.pids.pop(name)
            wait_for("a node to die", lambda pid=pid: not is_running(pid))

    def start(self, *names):
        for name in names or self.nodes:
            if name not in self.pids:
                self.pids[name] = self.spawn(self.nodes[name]["command"])

    def cut(self, links):
        """Replaces the set of links that drop everything. The nodes follow within a second."""
        cuts = ", ".join(f'{{ from = "{a}", to = "{b}" }}' for a, b in links)
        for name in self.nodes:
            file, draft = self.dir / "config" / f"{name}.toml", self.folder / "draft.toml"
            draft.write_text(file.read_text().split("\n[faults]")[0] + f"\n[faults]\ncuts = [{cuts}]\n")
            draft.chmod(0o600)
            draft.replace(file)

    def stop(self):
        self.kill(*[name for name, pid in self.pids.items() if is_running(pid)])
        for child in self.children:
            child.kill()
            child.wait()


def main(*scenarios):
    """Each scenario gets a venue of its own, and returns what it saw of the bug, or nothing. Words after the
    program choose among them.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    seen = []
    for scenario in [it for it in scenarios if it.__name__ in sys.argv[2:]] or scenarios:
        folder = Path(tempfile.mkdtemp(prefix="keelhaul-promises-"))
        venue = Venue(os.path.abspath(sys.argv[1]), folder)
        try:
            found = scenario(venue)
        except Exception:
            traceback.print_exc()
            print("The set-up did not work.")
            sys.exit(2)
        finally:
            venue.stop()
            shutil.rmtree(folder, ignore_errors=True)
        print(f"{scenario.__name__}: {found or 'correct'}", flush=True)
        seen += [f"{scenario.__name__}: {found}"] if found else []
    print("BUG: " + "; ".join(seen) if seen else "Correct.")
    sys.exit(1 if seen else 0)
