"""A venue of real processes on this machine, and what an operator can do to it."""

import json
import math
import re
import shutil
import signal
import sys
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "launcher"))
from launcher import PASSING_REFUSALS, Broken, Cluster, call, require, wait_for  # noqa: E402

# Small files and a short memory, so that a run of seconds sees checkpoints, snapshots and pruning.
PRUNING = [
    "archive.history_bytes=100000",
    "archive.history_ms=3000",
    "archive.history_batches=10",
    "archive.checkpoint_grace_ms=500",
    "archive.compaction_bytes=100000",
    "sequencer.segment_bytes=65536",
]


@dataclass
class Pause:
    url: str
    start: float
    end: float = math.inf


class Venue(Cluster):
    def __init__(self, program, folder, port):
        super().__init__(program, folder)
        self.port = port
        self.store = self.dir / "store"
        self.journal = open(folder / "journal.txt", "a", buffering=1)
        self.deeds, self.sequencers, self.executors, self.slot_ms = Counter(), 3, 2, 600
        self.up_flags, self.audit_flags = [], []
        self.born_ahead = 0  # A new venue believes its clocks, which may be so many seconds fast.
        self.pauses, self.late_answers = [], []

    def note(self, text, deed=None):
        if deed:
            self.deeds[deed] += 1
        self.journal.write(f"{time.strftime('%H:%M:%S', time.gmtime())} {text}\n")

    def operate(self, command, *flags):
        done = self.run(command, "--dir", self.dir, *flags)
        if command == "recover" and "--confirm" in flags and done.returncode == 0:
            self.keys = json.loads((self.dir / "cluster.json").read_text())["keys"]
        return done

    def try_up(self, settings=()):
        """Runs `up`, and says whether it brought the venue up."""
        shape = ["--sequencers", self.sequencers, "--executors", self.executors, "--gateways", 2]
        shape += ["--slot-ms", self.slot_ms, "--base-port", self.port, "--store", f"file://{self.store}"]
        return self.try_launch(*shape, *self.up_flags, *(f"--set={s}" for s in settings))

    def up(self, settings=()):
        require(self.try_up(settings), f"up failed: {(self.work / 'stderr.txt').read_text()[-500:]}")

    def signal(self, name, number):
        if not self.is_up(name):
            return
        url = self.nodes[name]["url"]
        if number == signal.SIGSTOP:
            self.pauses.append(Pause(url, time.monotonic()))
        super().signal(name, number)
        if number in (signal.SIGCONT, signal.SIGKILL):
            for pause in self.pauses:
                if pause.url == url:
                    pause.end = min(pause.end, time.monotonic())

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
                if status not in PASSING_REFUSALS:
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
