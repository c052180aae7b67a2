"""A cluster of real processes on this machine, for the tools that mistreat one."""

import contextlib
import json
import re
import subprocess
import tempfile
import urllib.error
import urllib.request
from datetime import datetime
from pathlib import Path

# A node looks at its configuration a little more often than this.
CONFIG_POLL_S = 0.25


class Node:
    def __init__(self, config, up):
        self.name, self.config, self.original = config.stem, config, config.read_text()
        self.role = self.name.split("-")[0]
        self.port = re.search(r"http_port = (\d+)", self.original)[1]
        self.pid = int(subprocess.check_output(["pgrep", "-P", str(up.pid), "-f", str(config)]))

    def changes_of_leader(self, since):
        for line in (self.config.parent.parent / f"logs/{self.name}.log").read_text().splitlines():
            if found := re.search(r"taking over.*|resigning.*|elected leader", line):
                moment = datetime.fromisoformat(line.split()[0].replace("Z", "+00:00")).timestamp() - since
                if moment > 0:
                    yield moment, self.name, found[0]

    def health(self):
        try:
            return json.load(urllib.request.urlopen(f"http://127.0.0.1:{self.port}/health"))
        except urllib.error.HTTPError as not_ready:
            return json.load(not_ready)

    def leads(self):
        return self.health()["leader"]

    def configure(self, text):
        self.config.with_suffix(".new").write_text(text)
        self.config.with_suffix(".new").replace(self.config)


@contextlib.contextmanager
def cluster(flags):
    with tempfile.TemporaryDirectory() as folder:
        ports = ["--base-port", flags.base_port] if flags.base_port else []
        command = [flags.program, "up", "--dir", folder, "--executors", flags.executors, *ports]
        command += [f"--set={setting}" for setting in flags.set]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
            try:
                next(line for line in up.stdout if "Keelhaul is up" in line)
                yield folder, [Node(config, up) for config in sorted(Path(folder).glob("config/*.toml"))]
            finally:
                up.terminate()


def add_arguments(parser):
    parser.add_argument("--workload", default="close")
    parser.add_argument("--rate", type=int, default=40_000)
    parser.add_argument("--executors", default="4")
    parser.add_argument("--base-port")
    parser.add_argument("--set", action="append", default=[], metavar="ROLE.KEY=VALUE")


def set_up_bench(flags, folder):
    """Sets the workload's accounts up, and returns the command that offers it, without its rate and length."""
    bench = [flags.program, "bench", "--cluster", f"{folder}/cluster.json", "--json"]
    bench += ["--workload", flags.workload, "--accounts", "200000"]
    subprocess.run([*bench, "--rate", "1000", "--seconds", "1"], capture_output=True, check=True)
    return bench
