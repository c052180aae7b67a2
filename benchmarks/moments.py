#!/usr/bin/env python3
"""Times the reads as of one moment on the national book, and what they cost the payments beside them.

    benchmarks/moments.py target/release/keelhaul --accounts 30000000 --rate 100000
    benchmarks/moments.py target/release/keelhaul --cluster venue/cluster.json

With --cluster it only reads a venue that is running. It prints a line of JSON for each command. Lists go to /dev/null,
unless --out names a file, whose ending then chooses the format of all positions.
"""

import argparse
import json
import os
import re
import shlex
import subprocess
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import national
from venue import Venue, build, wait_until


def get(manifest: str, path: str) -> Any:
    cluster = json.loads(Path(manifest).read_text())
    headers = {"Authorization": f"Bearer {cluster['keys']['0']}"}
    request = urllib.request.Request(cluster["gateways"][0] + path, None, headers)
    return json.load(urllib.request.urlopen(request))


def scanning_seconds(manifest: str) -> float:
    archives = [node["pid"] for node in json.loads(Path(manifest).read_text())["nodes"] if node["role"] == "archive"]
    listed = subprocess.check_output(["ps", "-Lo", "comm=,pid=,tid=", "-p", ",".join(map(str, archives))], text=True)
    threads = re.findall(r"history-scanner +(\d+) +(\d+)", listed)
    return sum(int(Path(f"/proc/{pid}/task/{tid}/schedstat").read_text().split()[0]) for pid, tid in threads) / 1e9


def read(program: str, manifest: str, *words: object) -> dict[str, Any]:
    command, began, scanned = list(map(str, words)), time.monotonic(), scanning_seconds(manifest)
    with subprocess.Popen([program, *command, "--cluster", manifest], stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr
        said, (_, status, usage) = process.stderr.read(), os.wait4(process.pid, 0)
    if status:
        raise RuntimeError(said)
    return {
        "command": " ".join(command),
        "rows": int(said.split()[1].replace(",", "")),
        "seconds": round(time.monotonic() - began, 2),
        "archives_cpu_s": round(scanning_seconds(manifest) - scanned, 2),
        "command_cpu_s": round(usage.ru_utime + usage.ru_stime, 2),
        "command_mib": usage.ru_maxrss // 1024,
    }


def time_reads(program: str, manifest: str, brokers: int, out: str) -> None:
    """At the end of the log, and at a moment that lies within a run of the index."""
    end = int(get(manifest, "/v1/status")["executed"])
    entries = get(manifest, f"/v1/log?from={max(end - 1000, 1)}")["entries"]
    moved = Counter(leg["asset"] for entry in entries for leg in entry["legs"]).most_common()
    for at in (end, end * 9 // 10):
        lists = [("positions", out), ("accounts", os.devnull, "--as", brokers)]
        lists += [("positions", os.devnull, "--as", broker) for broker in (1, brokers)]
        lists += [("positions", os.devnull, "--as", broker, "--marks") for broker in (1, brokers)]
        lists += [("holders", asset, os.devnull) for asset, _ in moved[:2] + moved[-1:]]
        for words in lists:
            national.show(**read(program, manifest, *words, "--at", at))


def pay_beside_reads(venue: Venue, rate: int, seconds: int, is_read: bool) -> None:
    with ThreadPoolExecutor() as pool:
        load, rows = pool.submit(national.run, venue, rate, seconds, *national.QUIET), 0
        while is_read and not load.done():
            rows += read(venue.program, venue.manifest, "positions", os.devnull)["rows"]
        national.show(positions_read=rows, **{name: load.result()[name] for name in national.FIGURES})


def check(venue: Venue) -> None:
    """`export balances` comes from the executed state, and the positions from the legs."""
    names = ("positions", "export balances")
    commands = (f"{venue.program} {name} /dev/stdout --cluster {venue.manifest}" for name in names)
    sums = {subprocess.check_output(["bash", "-o", "pipefail", "-c", f"{command} | cksum"]) for command in commands}
    national.show(equals_the_state=len(sums) == 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", help="a program or a commit")
    parser.add_argument("--cluster", help="the cluster.json of a venue on this machine that has the national book")
    parser.add_argument("--accounts", type=int, default=30_000_000)
    parser.add_argument("--brokers", type=int, default=3000)
    parser.add_argument("--rate", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--turns", type=int, default=3, help="how often payments are timed without reads and with")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", default=os.devnull)
    parser.add_argument("--up", default="", metavar="FLAGS", help="for `keelhaul up`, as in --up='--executors 8'")
    parser.add_argument("--check", action="store_true", help="end by comparing all positions with the state")
    flags = parser.parse_args()
    program = build(flags.program)
    if flags.cluster:
        time_reads(program, flags.cluster, flags.brokers, flags.out)
        return
    workload = ["--workload", "national", "--accounts", flags.accounts, "--brokers", flags.brokers]
    workload += ["--seed", flags.seed]
    with Venue(program, program, shlex.split(flags.up), workload) as venue:
        national.add_keys(venue, flags.brokers)
        venue.bench("--rate", 1, "--seconds", 1, "--shared-connections", *national.QUIET)
        loaded = int(venue.status()["executed"])
        wait_until(lambda: int(venue.status()["stored"]) >= loaded, 3600, 1)
        for is_read in [False, True] * flags.turns:
            pay_beside_reads(venue, flags.rate, flags.seconds, is_read)
        time_reads(program, venue.manifest, flags.brokers, flags.out)
        national.show(**national.room(venue))
        if flags.check:
            check(venue)


if __name__ == "__main__":
    main()
