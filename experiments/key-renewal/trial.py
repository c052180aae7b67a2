#!/usr/bin/env python3
"""`trial.py PROGRAM fresh` shows each new key to a gateway that was paused, and seemed down, while another made it.

`trial.py PROGRAM renew` loses every disk of a venue of 3,000 brokers, and has them renew their keys, 200 at a time.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

PROGRAM, MODE = sys.argv[1:]
CUT = '\n[faults]\ncuts = [{ from = "gateway-1", to = "gateway-0" }]\n'


def call(url: str, key: str, body: object = None, method: str | None = None) -> tuple[int, Any, float]:
    data, began = json.dumps(body).encode() if body else None, time.monotonic()
    try:
        with urlopen(Request(url, data, {"Authorization": f"Bearer {key}"}, method=method)) as answer:
            return answer.status, json.load(answer), time.monotonic() - began
    except HTTPError as refusal:
        return refusal.code, json.load(refusal), time.monotonic() - began


def summarize(what: str, answers: list[tuple[int, Any, float]]) -> None:
    statuses, times = dict(Counter(it[0] for it in answers)), sorted(1000 * it[2] for it in answers)
    print(f"{what}: {statuses}, median {times[len(times) // 2]:.0f} ms, longest {times[-1]:.0f} ms")


@contextmanager
def venue(folder: Path, *options: str) -> Iterator[Any]:
    (file := folder / "cluster.json").unlink(missing_ok=True)
    command = [PROGRAM, "up", "--dir", str(folder), "--executors", "2", "--gateways", "2", *options]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as up:
        try:
            while not file.exists() and up.poll() is None:
                time.sleep(0.1)
            yield json.loads(file.read_text())
        finally:
            up.terminate()


def fresh(folder: Path) -> None:
    with venue(folder) as cluster:
        (near, far), own = cluster["gateways"], cluster["keys"]["0"]
        with open(folder / "config/gateway-1.toml", "a") as config:
            config.write(CUT)
        time.sleep(5)
        made, shown = [], []
        pid = next(node["pid"] for node in cluster["nodes"] if node["name"] == "gateway-1")
        for turn in range(100):
            # Gateways compare their keys ten times a second, so this varies the length of the pause.
            time.sleep(0.1 + turn / 1000)
            os.kill(pid, signal.SIGSTOP)
            made.append(call(f"{near}/v1/keys", own, {"broker": 1}))
            threading.Timer(0.01, os.kill, (pid, signal.SIGCONT)).start()
            shown.append(call(f"{far}/v1/status", made[-1][1]["key"]))
        summarize("adding", made)
        summarize("the new key", shown)
        summarize("revoking", [call(f"{near}/v1/keys/{it[1]['id']}", own, method="DELETE") for it in made])
        summarize("the revoked key", [call(f"{far}/v1/status", it[1]["key"]) for it in made])


def renew(folder: Path) -> None:
    with venue(folder, "--brokers", "3000") as old:
        call(
            f"{old['gateways'][0]}/v1/transactions",
            old["keys"]["0"],
            {"txs": [{"op": "set_date", "date": "2030-01-02"}]},
        )
        time.sleep(5)
    for node in old["nodes"]:
        if node["role"] in ("sequencer", "archive"):
            shutil.rmtree(node["data_dir"])
    subprocess.run([PROGRAM, "recover", "--dir", folder, "--confirm", "--take-over"], check=True)
    with venue(folder) as new:
        gateways, began = new["gateways"], time.monotonic()
        named = {"generation": call(f"{gateways[0]}/v1/status", new["keys"]["0"])[1]["generation"]}
        calls = [(f"{gateways[it % 2]}/v1/keys/renew", old["keys"][str(it)], named) for it in range(1, 3001)]
        summarize("renewing", list(ThreadPoolExecutor(200).map(lambda it: call(*it), calls)))
        print(f"{time.monotonic() - began:.1f} s in all")


with tempfile.TemporaryDirectory() as scratch:
    {"fresh": fresh, "renew": renew}[MODE](Path(scratch))
