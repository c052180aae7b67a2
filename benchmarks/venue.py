"""A cluster on this machine, for the scripts here to measure and to mistreat."""

import contextlib
import io
import json
import os
import shlex
import signal
import subprocess
import tarfile
import tempfile
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
FAULTS_MARK = "\n# Injected by a benchmark:\n"


def check_out(commit: str, folder: str | Path, *paths: str) -> None:
    """Writes a commit's files into a folder: all of them, or those under some paths."""
    sources = subprocess.check_output(["git", "archive", commit, *paths], cwd=REPOSITORY)
    tarfile.open(fileobj=io.BytesIO(sources)).extractall(folder)


def build(version):
    """The path of a program. A commit is built the first time, and kept under target/."""
    if Path(version).is_file():
        return str(Path(version).resolve())
    commit = subprocess.check_output(["git", "rev-parse", "--short", version], cwd=REPOSITORY, text=True).strip()
    program = REPOSITORY / f"target/versions/keelhaul-{commit}"
    if not program.exists():
        program.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=program.parent) as folder:
            check_out(commit, folder)
            cargo = ["cargo", "build", "--release", "--package", "keelhaul", "--target-dir", "target"]
            subprocess.run(cargo, cwd=folder, check=True)
            Path(folder, "target/release/keelhaul").rename(program)
    return str(program)


class Venue:
    """A cluster of `program`, in a temporary folder unless `kept` names one. Its nodes are as in `cluster.json`.

    The load always comes from `driver`, so that it is the same for every version. The cluster may take
    `seconds_max` to start, and so may a node to stop or to become healthy.
    """

    def __init__(self, program, driver, up_flags, bench_flags, kept=None, seconds_max=600):
        self.program, self.driver, self.up_flags, self.bench_flags = program, driver, up_flags, bench_flags
        self.folder = tempfile.TemporaryDirectory()
        self.dir = Path(kept or self.folder.name).resolve()
        self.manifest = str(self.dir / "cluster.json")
        self.processes = []
        self.seconds_max = seconds_max

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.stop()
        self.folder.cleanup()

    def start(self, *flags):
        """Starts or resumes the cluster, and returns once it takes transactions."""
        command = [self.program, "up", "--dir", self.dir, *self.up_flags, *flags]
        up, said = self.spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT), ""
        too_late = threading.Timer(self.seconds_max, up.terminate)
        too_late.daemon = True
        too_late.start()
        for line in up.stdout:
            if "Keelhaul is up" in line:
                too_late.cancel()
                self.cluster = json.loads(Path(self.manifest).read_text())
                self.nodes = self.cluster["nodes"]
                return
            said += line
        raise RuntimeError(f"the cluster did not start: {said}")

    def stop(self):
        for process in self.processes:
            process.terminate()
        while self.processes:
            self.processes.pop().wait()

    def spawn(self, *command, **options):
        """Starts a process that ends with the cluster at the latest."""
        self.processes.append(subprocess.Popen(list(map(str, command)), text=True, **options))
        return self.processes[-1]

    def stop_node(self, node, how=signal.SIGKILL):
        os.kill(node["pid"], how)
        # A process of our own lingers until its end is noticed.
        entry = Path(f"/proc/{node['pid']}")
        wait_until(lambda: [process.poll() for process in self.processes] and not entry.exists(), self.seconds_max)

    def start_node(self, node, program=None):
        """Starts a node that was stopped, and returns the seconds until it was healthy."""
        began = time.monotonic()
        node["pid"] = self.spawn(program or self.program, *node["command"][1:], stderr=subprocess.DEVNULL).pid
        wait_until(lambda: is_healthy(node), self.seconds_max)
        return time.monotonic() - began

    def set_faults(self, node, table=""):
        """Has a node inject the faults of a TOML table `faults` into what it sends, or without one, none."""
        config = self.dir / f"config/{node['name']}.toml"
        own = config.read_text().partition(FAULTS_MARK)[0]
        config.with_suffix(".new").write_text(own + FAULTS_MARK + table)
        config.with_suffix(".new").replace(config)

    def set_up(self):
        self.bench("--rate", 1, "--seconds", 1, "--reads", 0)

    def command(self, name, *flags):
        return [self.driver, name, "--cluster", self.manifest, "--json", *map(str, flags)]

    def bench(self, *flags):
        return json.loads(subprocess.check_output(self.command("bench", *self.bench_flags, *flags)))

    def start_bench(self, *flags):
        """Offers load in the background. `report_of` waits for its report."""
        return self.spawn(*self.command("bench", *self.bench_flags, *flags), stdout=subprocess.PIPE)

    def status(self):
        return json.loads(subprocess.check_output([self.program, *self.command("status")[1:]]))

    def bench_with_fault(self, fault, *flags):
        """Calls `fault` two seconds into the load."""
        start_at = int(time.time()) + 4
        load = self.start_bench(*flags, "--start-at", start_at)
        time.sleep(start_at + 2 - time.time())
        fault(self)
        return report_of(load)

    def of(self, role):
        return [node for node in self.nodes if node["role"] == role]

    def pids(self, role):
        return [node["pid"] for node in self.of(role)]

    def leader(self):
        """The process of the sequencer that leads."""
        leaders = {node["name"] for node in self.status()["nodes"] if node["leader"]}
        return next(node["pid"] for node in self.of("sequencer") if node["name"] in leaders)

    def processor_seconds(self):
        ticks = 0
        for node in self.nodes:
            fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
            ticks += int(fields[11]) + int(fields[12])
        return ticks / os.sysconf("SC_CLK_TCK")

    def peak_memory_mib(self, role=None):
        """The most that any node, or any of a role, has had resident."""
        statuses = (Path(f"/proc/{node['pid']}/status").read_text() for node in (self.of(role) or self.nodes))
        return max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses) / 1024


def report_of(load):
    return json.loads(load.communicate()[0])


def summary(report):
    """What the clients saw of a load, in one line."""
    names = "confirmed", "refused", "unknown", "p50_ms", "p99_ms", "max_ms"
    return " ".join(f"{name}={report[name]}" for name in names)


def health(node):
    """A node's own word on whether it is ready and whether it leads. One that does not answer is neither."""
    try:
        return json.load(urllib.request.urlopen(node["url"] + "/health", timeout=3))
    except urllib.error.HTTPError as not_ready:
        return json.load(not_ready)
    except OSError:
        return {"ready": False, "leader": False}


def is_healthy(node):
    return health(node)["ready"]


def metrics_page(node):
    return urllib.request.urlopen(node["url"] + "/metrics").read().decode()


def wait_until(condition, seconds_max=600, period=0.01):
    deadline = time.monotonic() + seconds_max
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError
        time.sleep(period)


def add_load_arguments(parser):
    parser.add_argument("program")
    parser.add_argument("--workload", default="close")
    parser.add_argument("--rate", type=int, default=40_000)
    parser.add_argument("--up", default="", metavar="FLAGS", help="for `keelhaul up`, as in --up='--executors 16'")


@contextlib.contextmanager
def loaded_venue(flags):
    """A venue as those arguments describe it, with the workload's accounts set up."""
    workload = ["--workload", flags.workload, "--accounts", 200_000]
    with Venue(flags.program, flags.program, shlex.split(flags.up), workload) as venue:
        venue.set_up()
        yield venue


def pause(pid, seconds):
    os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    os.kill(pid, signal.SIGCONT)
