"""A venue of real processes on this machine, and what an operator can do to it."""

import http.client
import json
import math
import os
import re
import shutil
import signal
import subprocess
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

# Small files and a short memory, so that a run of seconds sees checkpoints, snapshots and pruning.
PRUNING = [
    "archive.history_bytes=100000",
    "archive.history_ms=3000",
    "archive.history_batches=10",
    "archive.checkpoint_grace_ms=500",
    "archive.compaction_bytes=100000",
    "sequencer.segment_bytes=65536",
]


class Broken(Exception):
    """A promise was not kept."""


def require(condition, promise):
    if not condition:
        raise Broken(promise)


def wait_for(what, condition, seconds=90):
    deadline = time.monotonic() + seconds
    while not (found := condition()):
        require(time.monotonic() < deadline, f"waited {seconds} s for {what}")
        time.sleep(0.2)
    return found


def call(url, path, key=None, body=None, headers=None, method=None):
    """Returns the HTTP status and the body. The status is 0 if no answer came."""
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=12)
    # An operator wants the status in an outage too.
    headers = {"Content-Type": "application/json", "Keelhaul-Allow-Stale": "true", **(headers or {})}
    if key:
        headers["Authorization"] = f"Bearer {key}"
    try:
        payload = body if isinstance(body, bytes | None) else json.dumps(body)
        connection.request(method or ("POST" if body else "GET"), path, payload, headers)
        answer = connection.getresponse()
        text = answer.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()
    return answer.status, json.loads(text) if text.startswith("{") else text


def is_running(pid):
    """A process holds its files until its last thread has ended."""
    try:
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
        return len(tasks) > 1 or Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


@dataclass
class Pause:
    url: str
    start: float
    end: float = math.inf


class Venue:
    def __init__(self, program, folder, port):
        self.program, self.work, self.port = program, folder, port
        self.dir = folder / "venue"
        self.store = self.dir / "store"
        self.journal = open(folder / "journal.txt", "a", buffering=1)
        self.nodes, self.pids, self.children, self.parent = {}, {}, [], None
        self.deeds, self.sequencers, self.executors, self.slot_ms = Counter(), 3, 2, 600
        self.up_flags, self.audit_flags = [], []
        self.environments = {}  # What is added to each node's, to that of the "operator", and under None to `up`'s.
        self.born_ahead = 0  # A new venue believes its clocks, which may be so many seconds fast.
        self.pauses, self.late_answers = [], []

    def note(self, text, deed=None):
        if deed:
            self.deeds[deed] += 1
        self.journal.write(f"{time.strftime('%H:%M:%S', time.gmtime())} {text}\n")

    def run(self, *arguments):
        arguments = [str(argument) for argument in arguments]
        environment = {**os.environ, **self.environments.get("operator", {})}
        done = subprocess.run([self.program, *arguments], capture_output=True, text=True, timeout=240, env=environment)
        self.note(f"$ keelhaul {' '.join(arguments)} -> {done.returncode}\n{done.stdout[:4000]}{done.stderr[:2000]}")
        require(done.returncode in (0, 1, 2) and "panicked" not in done.stderr, f"{arguments[0]} crashed: {done}")
        require(done.returncode == 0 or done.stderr or done.stdout, f"{arguments[0]} failed without a message")
        return done

    def operate(self, command, *flags):
        done = self.run(command, "--dir", self.dir, *flags)
        if command == "recover" and "--confirm" in flags and done.returncode == 0:
            self.keys = json.loads((self.dir / "cluster.json").read_text())["keys"]
        return done

    def client(self, *arguments):
        done = self.run(*arguments, "--cluster", self.dir / "cluster.json")
        require(done.returncode == 0, f"{arguments[:2]} failed: {done.stdout}{done.stderr}")
        return done.stdout

    def spawn(self, command, name=None):
        words, environment = [str(word) for word in command], {**os.environ, **self.environments.get(name, {})}
        with open(self.work / "stderr.txt", "a") as output:
            self.children.append(subprocess.Popen(words, stdout=output, stderr=output, env=environment))
        return self.children[-1]

    def read_cluster_file(self):
        cluster = json.loads((self.dir / "cluster.json").read_text())
        self.gateways, self.ledgers, self.keys = cluster["gateways"], cluster["ledgers"], cluster["keys"]
        self.nodes = {node["name"]: node for node in cluster["nodes"]}

    def try_up(self, settings=()):
        """Runs `up`, and says whether it brought the venue up."""
        file = self.dir / "cluster.json"
        before = file.exists() and file.read_text()
        self.note("up")
        shape = ["--sequencers", self.sequencers, "--executors", self.executors, "--gateways", 2]
        shape += ["--slot-ms", self.slot_ms, "--base-port", self.port, "--store", f"file://{self.store}"]
        shape += self.up_flags
        self.parent = self.spawn([self.program, "up", "--dir", self.dir, *shape, *(f"--set={s}" for s in settings)])
        wait_for("up", lambda: self.parent.poll() is not None or file.exists() and file.read_text() != before, 150)
        if self.parent.poll() is not None:
            require(self.parent.returncode != 0, "up ended at once, with 0")
            return False
        self.read_cluster_file()
        self.pids = {name: node["pid"] for name, node in self.nodes.items()}
        return True

    def up(self, settings=()):
        require(self.try_up(settings), f"up failed: {(self.work / 'stderr.txt').read_text()[-500:]}")

    def named(self, *roles):
        return [name for name, node in self.nodes.items() if not roles or node["role"] in roles]

    def is_up(self, name):
        return name in self.pids and is_running(self.pids[name])

    def start(self, *names):
        """Starts these nodes, or all, by their own commands."""
        for name in names or self.named():
            if not self.is_up(name):
                self.note(f"start {name}")
                self.pids[name] = self.spawn(self.nodes[name]["command"], name).pid

    def signal(self, name, number):
        if self.is_up(name):
            self.note(f"{number.name} {name}", number.name)
            url = self.nodes[name]["url"]
            if number == signal.SIGSTOP:
                self.pauses.append(Pause(url, time.monotonic()))
            os.kill(self.pids[name], number)
            if number in (signal.SIGCONT, signal.SIGKILL):
                for pause in self.pauses:
                    if pause.url == url:
                        pause.end = min(pause.end, time.monotonic())

    def kill(self, *names):
        for name in names:
            self.signal(name, signal.SIGKILL)
        wait_for("nodes to die", lambda: not any(map(self.is_up, names)))
        for name in names:
            self.pids.pop(name, None)

    def stop(self):
        """Kills every node at once."""
        self.kill(*self.pids)
        for child in self.children:
            child.kill()
            child.wait()
        self.children.clear()

    def data(self, name):
        return Path(self.nodes[name]["data_dir"])

    def config(self, name):
        return self.dir / "config" / f"{name}.toml"

    def edit_config(self, name, change):
        draft = self.work / "draft.toml"
        draft.write_text(change(self.config(name).read_text()))
        draft.replace(self.config(name))

    def cut(self, links):
        """Replaces the set of links that drop everything."""
        self.note(f"cuts {links}", links and "cut")
        cuts = ", ".join(f'{{ from = "{a}", to = "{b}" }}' for a, b in links)
        for name in self.nodes:
            self.edit_config(name, lambda text: text.split("\n[faults]")[0] + f"\n[faults]\ncuts = [{cuts}]\n")

    def point_at_store(self, name, folder):
        self.note(f"{name} sees {folder} as its store", "wrong mount")
        self.edit_config(name, lambda text: re.sub(r'(?m)^store = ".*"$', f'store = "file://{folder}"', text))

    def empty(self, *names):
        for name in names:
            self.note(f"empty {name}", "emptied disk")
            shutil.rmtree(self.data(name), ignore_errors=True)

    def copy(self, label):
        """Copies the data folders and the store of a venue that is stopped."""
        for part in ("data", "store"):
            shutil.copytree(self.dir / part, self.work / label / part)

    def rewind(self, label):
        """Keeps the whole folder of a stopped venue under a label, or else makes it again what was kept."""
        if (self.work / label).exists():
            shutil.rmtree(self.dir)
            shutil.copytree(self.work / label, self.dir)
        else:
            shutil.copytree(self.dir, self.work / label)

    def put_back(self, label, *names):
        for name in names:
            self.note(f"put back {name} from {label}", "old copy")
            part = "store" if name == "store" else f"data/{name}"
            if (self.dir / part).exists():
                (self.dir / part).rename(self.work / f"replaced-{name}-{time.monotonic_ns()}")
            shutil.copytree(self.work / label / part, self.dir / part, dirs_exist_ok=True)

    def health(self, name):
        return call(self.nodes[name]["url"], "/health")

    def metric(self, name, metric):
        text = call(self.nodes[name]["url"], "/metrics")[1]
        found = re.search(rf'(?m)^keelhaul_{metric}{{node="{name}".* (\S+)$', text)
        return float(found[1]) if found else 0

    def wait_healthy(self, *names):
        try:
            wait_for("health", lambda: all(self.health(name)[0] == 200 for name in names or self.nodes))
        except Broken:
            ill = {name: said for name in names or self.nodes if (said := self.health(name))[0] != 200}
            raise Broken(f"not healthy after 90 s: {ill}") from None

    def ask(self, gateway, path, *arguments, **options):
        """Calls a gateway, which must answer within 5 s of its own: the time for which it is paused does not count."""
        sent = time.monotonic()
        status, answer = call(gateway, path, *arguments, **options)
        if (answered := time.monotonic()) - sent > 5:
            overlaps = [min(p.end, answered) - max(p.start, sent) for p in self.pauses if p.url == gateway]
            if (waited := answered - sent - sum(overlap for overlap in overlaps if overlap > 0)) > 5:
                self.late_answers.append(f"{gateway}{path} ran for {waited:.1f} s before {status} {str(answer)[:200]}")
                self.note(self.late_answers[-1])
        return status, answer

    def get(self, path, broker=0, body=None, gateway=None):
        """Asks until a gateway gives an answer that is no passing refusal."""

        def attempt():
            for url in [gateway] if gateway else self.gateways:
                status, answer = self.ask(url, path, self.keys[str(broker)], body)
                if status not in (0, 429, 503, 504, 507):
                    return status, answer
                last[:] = status, answer

        last = []
        try:
            return wait_for(path, attempt)
        except Broken as broken:
            raise Broken(f"{broken}: {last}") from None

    def stage(self, stage):
        """A gateway leaves out what it cannot know yet."""
        return int(wait_for(f"a status with `{stage}`", lambda: self.get("/v1/status")[1].get(stage)))

    def wait_settled(self, *stages):
        target = self.stage("sequenced")
        for stage in stages or ("final", "stored", "backed_up"):
            wait_for(f"{stage} to reach {target}", lambda stage=stage: self.stage(stage) >= target)
        return target

    def objects(self, *folders):
        return sorted(path for folder in folders for path in (self.store / folder).rglob("*") if path.is_file())

    def panics(self):
        logs = [*self.work.glob("stderr.txt"), *self.work.glob("*/logs/*.log")]
        return [line for log in logs for line in log.read_text(errors="replace").splitlines() if "panicked" in line]
