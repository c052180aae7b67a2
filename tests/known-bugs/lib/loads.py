"""What the gateway-* scripts put on a venue: busy cores, silent crowds, and calls at a steady rate."""

import contextlib
import json
import os
import resource
import shutil
import socket
import subprocess
import time
from pathlib import Path

from launcher import Broken
from scene import CASH, op


def pin(pid, cores):
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(thread), cores)


def begin_small(venue):
    """One gateway on a core of its own, all other nodes on another, and the rest kept for the load.

    200 brokers have funded accounts.
    """
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 3 or not shutil.which("go") or resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 20_000:
        raise Broken("this needs three cores, Go, and a hard limit of 20,000 open files")
    venue.launch("--executors", 1, "--gateways", 1, preexec_fn=lambda: os.sched_setaffinity(0, cores[:1]))
    pin(venue.pids["gateway-0"], cores[1:2])
    venue.load_cores, venue.load_program = cores[2:], venue.work / "load"
    subprocess.run(["go", "build", "-o", venue.load_program, Path(__file__).with_name("gateway-load.go")], check=True)
    txs = [op("open_accounts", first=100 * broker, count=100, broker=broker) for broker in range(1, 201)]
    txs.append(op("list_asset", asset=CASH, symbol="USD", kind="cash"))
    txs += [op("issue", asset=CASH, first=first, count=1000, amount=10**9) for first in range(100, 20_100, 1000)]
    venue.must(0, txs)
    time.sleep(1)


@contextlib.contextmanager
def busy(cores, count):
    """So many other processes compete for these cores."""
    command = ["sh", "-c", "read line; while :; do :; done"]
    spinners = [subprocess.Popen(command, stdin=subprocess.PIPE) for _ in range(count)]
    try:
        for spinner in spinners:
            pin(spinner.pid, cores)
        for spinner in spinners:
            spinner.stdin.close()
        yield
    finally:
        for spinner in spinners:
            spinner.kill()
        for spinner in spinners:
            spinner.wait()


def silent_crowd(url, sources, count):
    """Opens so many connections from these addresses of loopback, and sends nothing on them."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    if most < count + 100:
        raise Broken(f"this needs {count + 100} open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    crowd, bind_address_no_port = [socket.socket() for _ in range(count)], 24
    for place, member in enumerate(crowd):
        member.setsockopt(socket.IPPROTO_IP, bind_address_no_port, 1)
        member.bind((sources[place % len(sources)], 0))
    for member in crowd:
        member.connect(("127.0.0.1", int(url.rpartition(":")[2])))
    return crowd


def offer(venue, title, protocol, brokers, asset, rates, meanwhile=lambda: None):
    """Offers each rate for a second, and prints and gives what became of each second's calls."""
    file = venue.dir / "cluster.json"
    command = [venue.load_program, file, protocol, str(brokers), str(asset), ",".join(map(str, rates))]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, preexec_fn=lambda: os.sched_setaffinity(0, venue.load_cores)
    ) as load:
        load.stdout.readline()
        meanwhile()
        seconds = [json.loads(line) for line in load.stdout]
    print(title)
    for second in seconds:
        outcomes = ", ".join(f"{count} {name}" for name, count in second["outcomes"].items() if count)
        print(
            f"  {second['offered']:6} offered, at most {second['lag_ms']:3} "
            f"ms late; longest wait {second['longest_ms']:5} ms; {outcomes}"
        )
    if len(seconds) != len(rates) or max(second["lag_ms"] for second in seconds) > 500:
        raise Broken("the load did not keep its pace")
    return seconds


def total(seconds, *outcomes):
    return sum(second["outcomes"].get(outcome, 0) for second in seconds for outcome in outcomes)
