#!/usr/bin/env python3
"""Takes nodes or a site away under load, brings them back, and prints what each second was like. It needs root.

    experiments/returns/in_sites.py PROGRAM --rate 20000 'cut east 6' 'kill resolver-0 6' 'pause executor-1 6'

The three sites are those of benchmarks/sites.py, and the brokers are in the west. A step is `kill`, `pause` or `cut`,
a site or some nodes joined by commas, and for how many seconds. Only a site can be cut.
"""

import argparse
import json
import shlex
import subprocess
import sys
import time
from itertools import pairwise
from pathlib import Path
from signal import SIGCONT, SIGSTOP

sys.path.append(str(Path(__file__).resolve().parents[2] / "benchmarks"))

import sites  # noqa: E402
from burst import logged, print_seconds, write_lines  # noqa: E402
from sites import SITES, WARM_UP_SECONDS, Steps, machines  # noqa: E402
from venue import build, parser_of, scratch, wait_for  # noqa: E402
from wide_area import Network, wide_area  # noqa: E402

CALM_SECONDS = 3
LEAD_SECONDS = 10


class Trace:
    def __init__(self, flags: argparse.Namespace, network: Network) -> None:
        self.flags, self.network, self.west = flags, network, Steps(flags, network.within(1))
        nodes = json.loads(self.west.manifest.read_text())["nodes"]
        self.sites = {it["name"]: network.hosts.index(it["address"].rpartition(":")[0]) for it in nodes}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def log(self, name: str) -> Path:
        return Path(self.flags.dir, f"{name}.log")

    def start(self, *names: str) -> None:
        for name in names:
            files = ["--config", f"{self.flags.dir}/config/{name}.toml", "--log-file", str(self.log(name))]
            command = [*self.network.within(self.sites[name]), self.flags.program, "node", *files]
            self.processes[name] = subprocess.Popen(command)

    def kill(self, *names: str) -> None:
        for process in [self.processes.pop(name) for name in names]:
            process.kill()
            process.wait()

    def set_away(self, verb: str, who: str, is_away: bool) -> None:
        names = [name for name, site in self.sites.items() if SITES[site] == who] or who.split(",")
        if verb == "cut":
            self.network.is_cut[SITES.index(who)] = is_away
        elif verb == "kill":
            (self.kill if is_away else self.start)(*names)
        else:
            for name in names:
                self.processes[name].send_signal(SIGSTOP if is_away else SIGCONT)

    def step(self, verb: str, who: str, seconds: str) -> None:
        wait_for("all nodes", self.west.is_whole, 400, 0.5)
        before = {name: len(self.log(name).read_text()) for name in self.sites}
        self.flags.seconds = CALM_SECONDS + int(seconds) + self.flags.after
        start_at = int(time.time()) + LEAD_SECONDS
        began = start_at + WARM_UP_SECONDS
        changes, counts = {CALM_SECONDS: True, CALM_SECONDS + int(seconds): False}, []
        with subprocess.Popen(self.west.load(self.flags.rate, start_at), stdout=subprocess.PIPE) as load:
            for second in range(self.flags.seconds + 1):
                time.sleep(max(began + second - time.time(), 0))
                counts.append(self.tcp_counts())
                if second in changes:
                    self.set_away(verb, who, changes[second])
            print_seconds(f"{verb} {who} from {CALM_SECONDS} s for {seconds}", json.loads(load.communicate()[0]))
        for name in "ActiveOpens", "RetransSegs", "Mbit":
            print(f"    {name} in the west:", *(new[name] - old[name] for old, new in pairwise(counts)), flush=True)
        lines = [it for name, size in before.items() for it in logged(name, self.log(name).read_text()[size:], began)]
        write_lines(self.flags.logs, f"{verb} {who} {seconds}", lines)

    def tcp_counts(self) -> dict[str, int]:
        table = Path(f"/proc/{self.network.holders[1].pid}/net/snmp").read_text().splitlines()
        names, counts = (line.split()[1:] for line in table if line.startswith("Tcp:"))
        devices = Path(f"/proc/{self.network.holders[1].pid}/net/dev").read_text().splitlines()
        sent = next(int(line.partition(":")[2].split()[8]) for line in devices if "site" in line)
        return dict(zip(names, map(int, counts), strict=True)) | {"Mbit": sent * 8 // 10**6}


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("program", type=build)
    parser.add_argument("steps", nargs="+")
    for name, default in ("accounts", 1_000_000), ("rate", 20_000), ("after", 15), ("brokers", 100), ("seed", 1):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--mbit", type=int, help="the most that a site can send to the others in a second")
    parser.add_argument("--bench", default="", metavar="FLAGS", help="for `keelhaul bench`")
    parser.add_argument("--init", default="", metavar="FLAGS", help="for `keelhaul init`")
    parser.add_argument("--logs", default="/dev/null", help="a file for all nodes' logs, by the load's seconds")
    flags = parser.parse_args()
    flags.driver, sites.BROKERS = flags.program, flags.brokers
    with scratch() as flags.dir, wide_area([(0, 2, 30), (2, 0, 30), (30, 30, 0)]) as network:
        listing, steps = Path(flags.dir, "machines.txt"), Steps(flags, network.within(1))
        listing.write_text(machines(network.hosts))
        init = ["init", listing, "--dir", flags.dir, "--brokers", flags.brokers, "--store", f"file://{flags.dir}/store"]
        subprocess.run(steps.command(*init, *shlex.split(flags.init)), check=True, stdout=subprocess.DEVNULL)
        for site, holder in enumerate(network.holders if flags.mbit else []):
            shape = f"tc qdisc add dev site{holder.pid} root tbf rate {flags.mbit}mbit burst 256k latency 100ms"
            subprocess.run([*network.within(site), *shape.split()], check=True)
        trace = Trace(flags, network)
        try:
            trace.start(*trace.sites)
            time.sleep(2)
            steps.set_up()
            for step in flags.steps:
                trace.step(*step.split())
        finally:
            trace.kill(*trace.processes)


if __name__ == "__main__":
    main()
