"""What the exec-* scripts share: a venue of real processes, and calls to it."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path

CASH, FUND, ISSUER = 1, 2, 1


class SetUpFailed(Exception):
    pass


def new_id():
    """A UUID of version 7."""
    bits = int(time.time() * 1000) << 80 | int.from_bytes(os.urandom(10), "big")
    return str(uuid.UUID(int=bits & ~(0xF << 76 | 3 << 62) | 7 << 76 | 2 << 62))


def call(url, path, key=None, body=None, method=None, timeout=8):
    """Returns the HTTP status, which is 0 if no answer came, and the body."""
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=timeout)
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


def code(answer):
    status, body = answer
    return body["error"]["code"] if isinstance(body, dict) and "error" in body else str(status)


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def transfer(source, target, asset, amount):
    return {"op": "transfer", "from": source, "to": target, "asset": asset, "amount": amount}


class Venue:
    def __init__(self, program, folder):
        self.program, self.folder, self.children, self.nodes = program, folder, [], {}

    def spawn(self, command):
        with open(self.folder / "output.txt", "a") as output:
            child = subprocess.Popen(command, stdout=output, stderr=output)
        self.children.append(child)
        return child

    def up(self, *flags):
        parent = self.spawn([self.program, "up", "--dir", str(self.folder / "venue"), *flags])
        file, deadline = self.folder / "venue" / "cluster.json", time.monotonic() + 90
        while not file.exists():
            if parent.poll() is not None or time.monotonic() > deadline:
                raise SetUpFailed("up failed: " + (self.folder / "output.txt").read_text()[-400:])
            time.sleep(0.1)
        cluster = json.loads(file.read_text())
        self.gateways, self.ledgers, self.keys = cluster["gateways"], cluster["ledgers"], cluster["keys"]
        self.nodes = {node["name"]: node for node in cluster["nodes"]}

    def named(self, *roles):
        return [name for name, node in self.nodes.items() if node["role"] in roles]

    def is_up(self, name):
        return is_running(self.nodes[name]["pid"])

    def restart(self, name):
        if self.is_up(name):
            os.kill(self.nodes[name]["pid"], signal.SIGKILL)
        while self.is_up(name):
            time.sleep(0.02)
        time.sleep(0.3)
        self.nodes[name]["pid"] = self.spawn(self.nodes[name]["command"]).pid

    def log(self, name):
        file = self.folder / "venue" / "logs" / f"{name}.log"
        return file.read_text(errors="replace") if file.exists() else ""

    def submit(self, broker, txs, gateway=0, id=None):
        url = self.gateways[gateway % len(self.gateways)]
        return call(url, "/v1/transactions", self.keys[str(broker)], {"id": id or new_id(), "txs": txs})

    def must(self, broker, txs, gateway=0):
        """Submits set-up, all of which must be `ok`."""
        id = new_id()
        for _ in range(10):
            status, body = self.submit(broker, txs, gateway, id)
            if status not in (0, 429, 503, 504):
                break
            time.sleep(0.5)
        if status != 200 or any(result["status"] != "ok" for result in body["results"]):
            raise SetUpFailed(f"set-up was not taken: {status} {str(body)[:300]}")

    def status(self):
        return call(self.gateways[0], "/v1/status", self.keys["0"])[1]

    def metric(self, name, metric):
        for line in str(call(self.nodes[name]["url"], "/metrics")[1]).splitlines():
            if not line.startswith("#") and line.split("{")[0].split(" ")[0].endswith(metric):
                return float(line.split()[-1])

    def install(self, rule, wat):
        """The transaction that installs a rule which is given as text."""
        file = self.folder / f"rule-{rule}.wat"
        file.write_text(wat)
        done = subprocess.run([self.program, "rule", file, "--install", str(rule)], capture_output=True, text=True)
        if done.returncode != 0:
            raise SetUpFailed(f"the rule is not valid: {done.stderr[:300]}")
        return json.loads(done.stdout)

    def open_market(self):
        """Broker 1 carries accounts 10 and 11, and broker 2 accounts 20 and 21. All hold cash and the fund."""
        txs = [{"op": "open_accounts", "first": ISSUER, "broker": 0}]
        txs += [{"op": "open_accounts", "first": 10 * broker, "count": 2, "broker": broker} for broker in (1, 2)]
        txs.append({"op": "list_asset", "asset": CASH, "symbol": "EUR", "kind": "cash"})
        fund = {"symbol": "FUND", "kind": "fund", "cash": CASH, "issuer": ISSUER, "price": 1000000}
        txs.append({"op": "list_asset", "asset": FUND, **fund})
        for asset in (CASH, FUND):
            txs += [{"op": "issue", "asset": asset, "first": first, "count": 2, "amount": 10**15} for first in (10, 20)]
        self.must(0, txs)

    def stop(self):
        pids = [node["pid"] for node in self.nodes.values() if is_running(node["pid"])]
        for pid in pids:
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        for child in self.children:
            child.kill()
            child.wait()
        deadline = time.monotonic() + 10
        while any(map(is_running, pids)) and time.monotonic() < deadline:
            time.sleep(0.05)


SLOW = 7777

# Its slow calls read the issuer's cash, which their own charge changes, so they run one at a time. `param` is their
# length.
SLEEPER = f"""(module (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64))) (memory 16)
  (func (export "check") (param i64 i64 i64 i64) (param $quantity i64) (param i64) (param $param i64) (result i64)
    (local $at i32) (local $turns i32) (local $last i32)
    (if (i64.ne (local.get $quantity) (i64.const {SLOW})) (then (return (i64.const 0))))
    (local.set $last (i32.wrap_i64 (local.get $param)))
    (drop (call $balance (i64.const 1) (i64.const {CASH})))
    (loop (i32.store (local.get $at) (local.tee $at (i32.and (i32.const 0xfffc0)
      (i32.add (i32.mul (local.get $at) (i32.const 1664525)) (i32.const 64))))) (br_if 0 (local.get $at)))
    (loop (local.set $at (local.get $at) {"(i32.load)" * 200})
      (br_if 0 (i32.lt_u (local.tee $turns (i32.add (local.get $turns) (i32.const 1))) (local.get $last))))
    (i64.extend_i32_u (i32.ne (local.get $at) (i32.const 1)))))"""
TURNS_MAX = 45_000  # Just under the default `cost_max`.


def set_sleeper(venue, turns):
    venue.must(0, [{"op": "set_rule", "asset": FUND, "rule": 1, "param": turns, "charge_max": 10}])
    time.sleep(1)


def set_up_sleeper(venue):
    """A default venue whose fund has that rule, which broker 1 has so far called only quickly."""
    venue.up()
    venue.open_market()
    venue.must(0, [venue.install(1, SLEEPER)])
    set_sleeper(venue, TURNS_MAX)
    for turn in range(40):
        venue.must(1, [transfer(10, 11, FUND, 1)] * 200, gateway=turn)
        time.sleep(0.02)


def main(scenario):
    """Runs `scenario(venue)`, which returns what it saw if the bug showed."""
    if len(sys.argv) < 2:
        print(f"usage: {sys.argv[0]} PROGRAM")
        sys.exit(2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = Path(tempfile.mkdtemp(prefix="keelhaul-exec-"))
    venue = Venue(os.path.abspath(sys.argv[1]), folder)
    try:
        seen = scenario(venue)
    except SetUpFailed as failure:
        print(f"set-up failed: {failure}")
        sys.exit(2)
    finally:
        venue.stop()
        shutil.rmtree(folder, ignore_errors=True)
    print(f"BUG: {seen}" if seen else "correct")
    sys.exit(1 if seen else 0)
