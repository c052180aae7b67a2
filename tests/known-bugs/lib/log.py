"""What the `log-*` scripts share: a small venue of real processes, each with a time of day that can be set. Needs
`cc`.
"""

import http.client
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import uuid
from datetime import datetime
from pathlib import Path

DAY = 86_400

# Adds to the time of day the seconds in the file CLOCKS/NAME, where NAME.toml is on the command line, or in
# CLOCKS/command.
CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile long long *offset;
__attribute__((constructor)) static void begin(int count, char **words) {
    char path[4096];
    snprintf(path, sizeof path, "%s/command", CLOCKS);
    for (int i = 1; i < count; i++) {
        char *name = strrchr(words[i], '/'), *end = strstr(words[i], ".toml");
        if (name && end > name) snprintf(path, sizeof path, "%s%.*s", CLOCKS, (int)(end - name), name);
    }
    int file = open(path, O_RDWR | O_CREAT, 0600);
    if (file >= 0 && ftruncate(file, 8) == 0) offset = mmap(0, 8, PROT_READ, MAP_SHARED, file, 0);
    if (file >= 0) close(file);
}
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int outcome = real(clock, now);
    if (clock == CLOCK_REALTIME && offset) now->tv_sec += *offset;
    return outcome;
}
"""


class SetUpFailed(Exception):
    """The script did not get as far as its question."""


def holds_within(seconds, condition, pause=0.1):
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(pause)
    return found


def wait_for(what, condition, seconds=60):
    if not (found := holds_within(seconds, condition)):
        raise SetUpFailed(f"waited {seconds} s for {what}")
    return found


def call(url, path, key=None, body=None):
    """The HTTP status and the body. The status is 0 if no answer came."""
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=10)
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


def code_of(answer):
    """`ok`, an error's code, or `no answer`."""
    status, body = answer
    return "ok" if status == 200 else body["error"]["code"] if isinstance(body, dict) else "no answer"


def new_id(ahead=0.0):
    """An id of a broker whose clock is so many seconds ahead."""
    chance = int.from_bytes(os.urandom(10), "big") & ~(0xF << 76 | 3 << 62)
    return str(uuid.UUID(int=int((time.time() + ahead) * 1000) << 80 | 7 << 76 | 2 << 62 | chance))


def is_running(pid):
    try:
        threads = list(Path(f"/proc/{pid}/task").iterdir())
        return len(threads) > 1 or Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class Venue:
    """Broker 1 has the accounts 10 to 19, and broker 2 has 20 to 29. Each begins with a million."""

    def __init__(self, program, work):
        self.program, self.work, self.dir = program, work, work / "venue"
        self.nodes, self.pids, self.children = {}, {}, []
        (work / "clocks").mkdir()
        library = work / "clock.so"
        command = ["cc", "-shared", "-fPIC", f'-DCLOCKS="{work}/clocks"', "-o", library, "-xc", "-"]
        if subprocess.run(command, input=CLOCK, text=True).returncode:
            raise SetUpFailed("cannot compile the clock")
        self.environment = {**os.environ, "LD_PRELOAD": str(library)}

    def spawn(self, command):
        with open(self.work / "output.txt", "a") as output:
            child = subprocess.Popen(list(map(str, command)), stdout=output, stderr=output, env=self.environment)
        self.children.append(child)
        return child

    def run(self, *arguments):
        command = [self.program, *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, timeout=120, env=self.environment)

    def up(self, *flags):
        file = self.dir / "cluster.json"
        before = file.exists() and file.read_text()
        parent = self.spawn([self.program, "up", "--dir", self.dir, *flags])
        wait_for("up", lambda: parent.poll() is not None or file.exists() and file.read_text() != before, 90)
        if parent.poll() is not None:
            raise SetUpFailed(f"up failed: {(self.work / 'output.txt').read_text()[-400:]}")
        cluster = json.loads(file.read_text())
        self.gateways, self.keys = cluster["gateways"], cluster["keys"]
        self.nodes = {node["name"]: node for node in cluster["nodes"]}
        self.pids = {name: node["pid"] for name, node in self.nodes.items()}

    def begin(self, *flags):
        self.up("--executors", 2, *flags)
        txs = [
            {"op": "list_asset", "asset": 1, "symbol": "EUR", "kind": "cash"},
            *({"op": "open_accounts", "first": 10 * broker, "count": 10, "broker": broker} for broker in (1, 2)),
            {"op": "issue", "asset": 1, "first": 10, "count": 20, "amount": 1_000_000},
        ]
        self.ask("/v1/transactions", {"stream": "set-up", "first": 1, "txs": txs})
        self.wait_healthy()

    def named(self, *roles):
        return [name for name, node in self.nodes.items() if not roles or node["role"] in roles]

    def set_clocks(self, names, ahead):
        """The name `command` stands for the operator's commands."""
        for name in names:
            file = os.open(self.work / "clocks" / name, os.O_RDWR | os.O_CREAT, 0o600)
            os.pwrite(file, struct.pack("q", ahead), 0)
            os.close(file)

    def signal(self, names, number):
        for name in names:
            if name in self.pids and is_running(self.pids[name]):
                os.kill(self.pids[name], number)

    def kill(self, names):
        self.signal(names, signal.SIGKILL)
        pids = [self.pids.pop(name) for name in names if name in self.pids]
        wait_for("nodes to die", lambda: not any(map(is_running, pids)))

    def start(self, names):
        for name in names:
            self.pids[name] = self.spawn(self.nodes[name]["command"]).pid

    def restart(self, names):
        self.kill(names)
        self.start(names)

    def stop(self):
        self.kill(list(self.pids))
        for child in self.children:
            child.kill()
            child.wait()
        self.children.clear()

    def set_faults(self, names, text):
        for name in names:
            file, draft = self.dir / "config" / f"{name}.toml", self.work / "draft.toml"
            draft.write_text(file.read_text().split("\n[faults]")[0] + f"\n[faults]\n{text}\n")
            draft.chmod(0o600)
            draft.replace(file)

    def is_healthy(self, name):
        return call(self.nodes[name]["url"], "/health")[0] == 200

    def wait_healthy(self):
        wait_for("health", lambda: all(map(self.is_healthy, self.pids)))

    def metric(self, name, metric):
        found = re.search(rf"(?m)^\w*{metric}(?:{{.*}})? (\S+)$", call(self.nodes[name]["url"], "/metrics")[1])
        return found and float(found[1])

    def leader(self):
        """It puts nothing in the log."""
        running = [name for name in self.named("sequencer") if name in self.pids]
        return wait_for("a leader", lambda: next((it for it in running if self.metric(it, "_leader")), None))

    def ask(self, path, body=None, broker=0):
        """Asks until the answer is 200."""

        def attempt():
            last[:] = call(self.gateways[0], path, self.keys[str(broker)], body)
            return last[0] == 200

        last = []
        if not holds_within(40, attempt):
            raise SetUpFailed(f"{path} gave {last}")
        return last[1]

    def pay(self, id=None, amount=1, broker=1, key=None, gateway=0):
        """One try to pay from the broker's first account to its second. The venue, broker 0, pays for broker 1."""
        first = 10 * (broker or 1)
        body = {"txs": [{"op": "transfer", "from": first, "to": first + 1, "asset": 1, "amount": amount}]}
        if id:
            body["id"] = id
        return call(self.gateways[gateway], "/v1/transactions", key or self.keys[str(broker)], body)

    def times_paid(self, amount):
        entries, last = [], int(self.ask("/v1/status")["sequenced"])
        while len(entries) < last:
            entries += self.ask(f"/v1/log?from={len(entries) + 1}&limit=1000")["entries"]
        return sum(it["tx"]["op"] == "transfer" and int(it["tx"]["amount"]) == amount for it in entries)

    def time_ahead(self, answer):
        """By how many seconds the `time` of a payment that was just made is ahead of the true time."""
        shown = self.ask(f"/v1/log?from={answer[1]['results'][0]['seq']}&limit=1")["entries"][0]["time"]
        return datetime.fromisoformat(shown.replace("Z", "+00:00")).timestamp() - time.time()


def main(scenario):
    """Runs a scenario, which returns what was wrong, if anything was."""
    work, venue = Path(tempfile.mkdtemp(prefix="keelhaul-log-")), None
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        venue = Venue(str(Path(sys.argv[1]).resolve()), work)
        wrong = scenario(venue)
    except Exception as error:
        print(f"the set-up did not work: {error!r}")
        sys.exit(2)
    finally:
        if venue:
            venue.stop()
        shutil.rmtree(work, ignore_errors=True)
    print(f"BUG: {wrong}" if wrong else "correct")
    sys.exit(1 if wrong else 0)
