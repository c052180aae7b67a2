"""A new cluster on this machine, for the scripts here to measure."""

import io
import json
import os
import re
import signal
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent


def build(version):
    """The path of a program. A commit is built the first time, and kept under target/."""
    if Path(version).is_file():
        return str(Path(version).resolve())
    commit = subprocess.check_output(["git", "rev-parse", "--short", version], cwd=REPOSITORY, text=True).strip()
    program = REPOSITORY / f"target/versions/keelhaul-{commit}"
    if not program.exists():
        program.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=program.parent) as folder:
            sources = subprocess.check_output(["git", "archive", commit], cwd=REPOSITORY)
            tarfile.open(fileobj=io.BytesIO(sources)).extractall(folder)
            cargo = ["cargo", "build", "--release", "--package", "keelhaul", "--target-dir", "target"]
            subprocess.run(cargo, cwd=folder, check=True)
            Path(folder, "target/release/keelhaul").rename(program)
    return str(program)


class Venue:
    """A cluster of `program` in a temporary folder. The load always comes from `driver`, so that it is the same."""

    def __init__(self, program, driver, up_flags, bench_flags):
        self.program, self.driver, self.bench_flags = program, driver, bench_flags
        self.folder = tempfile.TemporaryDirectory()
        self.manifest = f"{self.folder.name}/cluster.json"
        command = [program, "up", "--dir", self.folder.name, *up_flags]
        self.up = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def __enter__(self):
        said = ""
        for line in self.up.stdout:
            if "Keelhaul is up" in line:
                self.nodes = json.loads(Path(self.manifest).read_text())["nodes"]
                return self
            said += line
        self.__exit__()
        raise RuntimeError(f"the cluster did not start: {said}")

    def __exit__(self, *_):
        self.up.terminate()
        self.up.communicate()
        self.folder.cleanup()

    def set_up(self, workload_flags):
        """Version 0.1 lacks some fields of the set-up, so it gets a file without them, and no rule changes later."""
        if subprocess.check_output([self.program, "--version"], text=True).split()[1].startswith("0.1."):
            path = Path(self.folder.name, "setup.jsonl")
            command = [self.driver, "workload", *map(str, workload_flags), "--txs", "0"]
            lines = subprocess.check_output(command, text=True)
            lines = re.sub(r',"(cost_max|charge_max|end_of_month|day_count)":[^,}]*', "", lines)
            path.write_text(re.sub(r'("allowed":true),"band_bps":10000', r"\1", lines))
            subprocess.run([self.program, "submit", "--cluster", self.manifest, path], check=True, capture_output=True)
            self.bench_flags = [*self.bench_flags, "--skip-setup", "--rule-change-percent", 0]
            self.bench_flags += [] if "--protocol" in self.bench_flags else ["--protocol", "streams"]
        self.bench("--rate", 1, "--seconds", 1, "--reads", 0)

    def command(self, name, *flags):
        return [self.driver, name, "--cluster", self.manifest, "--json", *map(str, flags)]

    def bench(self, *flags):
        return json.loads(subprocess.check_output(self.command("bench", *self.bench_flags, *flags)))

    def bench_with_fault(self, fault, *flags):
        """Calls `fault` two seconds into the load."""
        start_at = int(time.time()) + 4
        command = self.command("bench", *self.bench_flags, *flags, "--start-at", start_at)
        with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
            time.sleep(start_at + 2 - time.time())
            fault(self)
            return json.loads(load.stdout.read())

    def pids(self, role):
        return [node["pid"] for node in self.nodes if node["role"] == role]

    def leader(self):
        """The process of the sequencer that leads."""
        status = json.loads(subprocess.check_output([self.program, *self.command("status")[1:]]))
        name = next(node["name"] for node in status["nodes"] if node["role"] == "sequencer" and node["leader"])
        return next(node["pid"] for node in self.nodes if node["name"] == name)

    def processor_seconds(self):
        ticks = 0
        for node in self.nodes:
            fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
            ticks += int(fields[11]) + int(fields[12])
        return ticks / os.sysconf("SC_CLK_TCK")

    def peak_memory_mib(self):
        """The most that any node has had resident."""
        statuses = (Path(f"/proc/{node['pid']}/status").read_text() for node in self.nodes)
        return max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses) / 1024


def pause(pid, seconds):
    os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    os.kill(pid, signal.SIGCONT)
