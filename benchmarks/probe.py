#!/usr/bin/env python3
"""Records what one Linux machine of a venue does, for where.py. It only reads.

    benchmarks/probe.py watch venue/cluster.json run/$(hostname).watch.gz &
    benchmarks/probe.py profile 1798790410 60 run/$(hostname).burst.profile

`watch` adds a line of JSON each second, until it is ended: the machine's counters, each thread's time, what the
threads sleep on, and the metrics of the nodes that run here. `profile` waits for a Unix time, and then samples every
core for some seconds. It needs `perf`, and the right to see the kernel's stacks.
"""

import gzip
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from threading import Event, Thread
from typing import Any

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests/launcher"))

from launcher import Cluster, call  # noqa: E402

Json = dict[str, Any]
# A gateway's page holds every node's metrics, so to ask for it more often would show in the latency.
GATEWAY_SCRAPE_SECONDS = 5
METRICS_LEFT_OUT = "broker_|leader_silence|commit_seconds"
SLEEP_SAMPLES_PER_SECOND = 10
# A thread that ran for less in one second is not asked what it sleeps on in the next.
ACTIVE_MICROS_MIN = 20_000
# Less than this is left to add up, which keeps a recording small.
NOTED_MICROS_MIN = 10_000
PROFILE_HERTZ = 49
SYMBOLS_KEPT = 40
# By the kernel's function in which a thread sleeps. Any other counts as a timer.
SLEEPS = {"ep_poll|epoll|do_poll|do_select|sk_wait|wait_woken": "messages", "futex": "threads"}
# By any function on the kernel's stack.
KERNEL_WORK = {
    "sending": re.compile(r"tcp_|udp_|sock_|net_rx|tun_|virtnet|epoll"),
    "disk": re.compile(r"ext4|xfs_|jbd2|fsync|filemap_(read|write)|blk_|writeback|generic_perform_write"),
}


def text(path: str) -> str:
    """Empty if its process has ended."""
    try:
        with open(path, errors="replace") as file:
            return file.read()
    except OSError:
        return ""


def process_names() -> dict[str, str]:
    """By id: a node's name, `load`, or else the program's. The kernel's own threads are left out."""
    names = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        if command := text(f"/proc/{pid}/cmdline"):
            node = re.search(r"\0node\0--(?:config|name)\0(?:[^\0]*/)?([^/\0]+?)(?:\.toml)?\0", command)
            is_load = "\0bench\0" in command
            names[pid] = node[1] if node else "load" if is_load else text(f"/proc/{pid}/comm").strip()
    return names


def machine_counters() -> Json:
    user, nice, system, idle, iowait, irq, softirq, stolen = map(int, text("/proc/stat").split()[1:9])
    ticks = {"user": user + nice, "kernel": system + irq + softirq, "idle": idle, "iowait": iowait, "stolen": stolen}
    counters = {name: count / 100 for name, count in ticks.items()}
    for line in text("/proc/net/dev").splitlines()[2:]:
        link, *numbers = line.replace(":", " ").split()
        counters |= {f"sent {link}": int(numbers[8]), f"dropped {link}": int(numbers[3]) + int(numbers[11])}
    tcp = dict(zip(*(line.split() for line in text("/proc/net/snmp").splitlines() if line.startswith("Tcp:"))))
    disks = [text(f"{disk}/stat").split() for disk in Path("/sys/block").iterdir() if (disk / "device").exists()]
    counters |= {"segments": int(tcp["OutSegs"]), "resent": int(tcp["RetransSegs"])}
    return counters | {"written": sum(512 * int(disk[6]) for disk in disks)}


class Threads:
    """Gives what each thread has spent since it was last asked."""

    def __init__(self) -> None:
        self.totals: dict[str, tuple[int, int]] = {}
        self.sleeps: dict[str, Counter[str]] = {}

    def sample_sleeps(self) -> None:
        for task, sleeps in self.sleeps.items():
            state = text(f"{task}/stat").rpartition(") ")[2][:1]
            if state == "D":
                sleeps["disk"] += 1
            elif state == "S" and (place := text(f"{task}/wchan")) not in ("", "0"):
                sleeps[next((kind for names, kind in SLEEPS.items() if re.search(names, place)), "timers")] += 1

    def take(self, names: dict[str, str]) -> list[list[Any]]:
        """A row has the process, the thread's id and name, the µs that it ran and waited for a core, and its sleeps."""
        rows: list[list[Any]] = []
        totals, active = {}, {}
        for pid, process in names.items():
            with suppress(OSError, ValueError):
                for tid in os.listdir(f"/proc/{pid}/task"):
                    task = f"/proc/{pid}/task/{tid}"
                    ran, waited = (int(nanos) // 1000 for nanos in text(f"{task}/schedstat").split()[:2])
                    ran_before, waited_before = self.totals.get(task, (0, 0) if self.totals else (ran, waited))
                    totals[task] = (ran_before, waited_before)
                    if ran - ran_before >= NOTED_MICROS_MIN:
                        totals[task] = (ran, waited)
                        name = "main" if tid == pid else text(f"{task}/comm").strip()
                        spent = [ran - ran_before, waited - waited_before]
                        rows.append([process, tid, name, *spent, self.sleeps.get(task, {})])
                        if spent[0] >= ACTIVE_MICROS_MIN:
                            active[task] = Counter[str]()
        self.totals, self.sleeps = totals, active
        return rows


def scrape(cluster: Cluster, name: str, lines: list[Json], ended: Event) -> None:
    """Adds a line with those of a node's metrics that have changed."""
    period = GATEWAY_SCRAPE_SECONDS if name.startswith("gateway") else 1
    known: dict[str, float] = {}
    own = re.compile(rf'(?m)^keelhaul_(?!{METRICS_LEFT_OUT})(\w+){{node="{name}",role="\w+",?(.*)}} (\S+)$')
    while not ended.wait(period - time.time() % period):
        at, page = time.time(), call(cluster.nodes[name]["url"], "/metrics", trust=cluster.trust)[1]
        found = own.findall(page)
        now = {f"{metric} {labels}".strip().replace('"', ""): float(value) for metric, labels, value in found}
        lines.append({"at": at, "node": name, "metrics": dict(now.items() - known.items())})
        known |= now


def watch(cluster_file: Path, out: Path, ended: Event) -> None:
    cluster, threads, scraped = Cluster("", cluster_file.parent), Threads(), set[str]()
    cluster.dir = cluster_file.parent
    cluster.read_cluster_file()
    model = re.search(r"model name\s*: (.*)", text("/proc/cpuinfo"))
    lines: list[Json] = [{"at": time.time(), "cores": os.cpu_count(), "model": model and model[1]}]
    with gzip.open(out, "at") as file:
        while not ended.is_set():
            second = int(time.time()) + 1
            while (left := second - time.time()) > 0:
                time.sleep(min(left, random.expovariate(SLEEP_SAMPLES_PER_SECOND)))
                threads.sample_sleeps()
            names = process_names()
            lines.append({"at": time.time(), "machine": machine_counters(), "threads": threads.take(names)})
            for name in (cluster.nodes.keys() & names.values()) - scraped:
                scraped.add(name)
                Thread(target=scrape, args=(cluster, name, lines, ended), daemon=True).start()
            while lines:
                print(json.dumps(lines.pop(0), separators=(",", ":")), file=file)
            file.flush()


def profile(start: float, seconds: float, out: Path, quiet_seconds: float = 5) -> None:
    """Saves each process's seconds by the kind of work, and each thread's by function."""
    time.sleep(max(start - time.time(), 0))
    names = process_names()
    with tempfile.NamedTemporaryFile() as data:
        record = f"perf record -q -a -g --kernel-callchains -B -N -e cpu-clock -F {PROFILE_HERTZ} -o {data.name}"
        subprocess.run([*record.split(), "sleep", str(seconds)], check=True)
        # To work the samples up at once would hold up the last answers.
        time.sleep(quiet_seconds)
        script = f"nice perf script -i {data.name} -F comm,pid,ip,sym --no-inline".split()
        samples = subprocess.run(script, capture_output=True, text=True, errors="replace").stdout
        flat = subprocess.run([*script, "-G"], capture_output=True, text=True, errors="replace").stdout
    kinds: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    symbols: dict[str, Counter[str]] = defaultdict(Counter)
    for sample in samples.split("\n\n"):
        head, _, stack = sample.strip("\n").partition("\n")
        if (pid := "".join(head.split()[-1:])) not in ("", "0") or "softirq" in stack:
            kind = next((kind for kind, pattern in KERNEL_WORK.items() if pattern.search(stack)), "computing")
            kinds[names.get(pid, "kernel")][kind] += 1 / PROFILE_HERTZ
    for thread, pid, symbol in re.findall(r"(?m)^\s*(.+?)\s+(\d+)\s+[0-9a-f]{6,16} (.*)$", flat):
        if pid in names:
            symbols[f"{names[pid]}/{re.sub(r'-?[0-9]+$', '', thread)}"][symbol[:160]] += 1
    functions = {
        thread: {"all": counts.total() / PROFILE_HERTZ}
        | {symbol: count / PROFILE_HERTZ for symbol, count in counts.most_common(SYMBOLS_KEPT)}
        for thread, counts in symbols.items()
    }
    out.write_text(json.dumps({"start": start, "seconds": seconds, "kinds": kinds, "functions": functions}))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["watch", cluster_file, out]:
            ended = Event()
            signal.signal(signal.SIGTERM, lambda *_: ended.set())
            watch(Path(cluster_file), Path(out), ended)
        case ["profile", start, seconds, out]:
            profile(float(start), float(seconds), Path(out))
        case _:
            sys.exit(__doc__)
