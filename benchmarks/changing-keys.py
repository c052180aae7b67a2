#!/usr/bin/env python3
"""Adds many keys beside `market`, and then times freezes and revocations while the venue's own key floods a gateway.

benchmarks/changing-keys.py target/release/keelhaul --keys 65000
"""

import argparse
import http.client
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from venue import Venue, build

CONNECTIONS = threading.local()
SECONDS = 60


def ask(venue: Venue, method: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
    """One call with the venue's key, on this thread's connection."""
    if not hasattr(CONNECTIONS, "own"):
        CONNECTIONS.own = http.client.HTTPConnection(venue.cluster["gateways"][0].removeprefix("http://"))
    headers = {"Authorization": f"Bearer {venue.cluster['keys']['0']}", "Content-Type": "application/json"}
    try:
        CONNECTIONS.own.request(method, path, body, headers)
        response = CONNECTIONS.own.getresponse()
        return response.status, response.read()
    except ConnectionError:
        CONNECTIONS.own.close()
        return 0, b""


def add_keys(venue: Venue, count: int) -> dict[str, Any]:
    began = time.monotonic()

    def add(_: int) -> int | None:
        return ask(venue, "POST", "/v1/keys", b'{"broker": 7}')[0] if time.monotonic() < began + SECONDS else None

    with ThreadPoolExecutor(512) as pool:
        statuses = [status for status in pool.map(add, range(count)) if status is not None]
    return {"tried": len(statuses), "added": statuses.count(200), "seconds": round(time.monotonic() - began, 1)}


def step_in_during_flood(venue: Venue, key_ids: list[str]) -> dict[str, Any]:
    payments = json.dumps({"txs": [{"op": "transfer", "from": 1, "to": 2, "asset": 1, "amount": 1}] * 8000}).encode()
    freeze = json.dumps({"txs": [{"op": "set_frozen", "account": 1, "frozen": True}]}).encode()
    done, flood, calls = threading.Event(), [], []

    def send() -> None:
        while not done.is_set():
            flood.append(ask(venue, "POST", "/v1/transactions", payments)[0])

    with ThreadPoolExecutor(600) as pool:
        for _ in range(600):
            pool.submit(send)
        for key_id in key_ids:
            time.sleep(0.5)
            for call in [("POST", "/v1/transactions", freeze), ("DELETE", f"/v1/keys/{key_id}", None)]:
                began = time.monotonic()
                calls.append((ask(venue, *call)[0], round(1000 * (time.monotonic() - began))))
        done.set()
    return {"flood": {it: flood.count(it) for it in set(flood)}, "freezes": calls[::2], "revocations": calls[1::2]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version", help="a program or a commit")
    parser.add_argument("--keys", type=int, default=65_000, help=f"how many to add, within {SECONDS} s")
    args = parser.parse_args()
    program = build(args.version)
    with Venue(program, program, [], []) as venue:
        bench = [program, "bench", "--cluster", venue.manifest, "--workload", "market", "--accounts", "30000"]
        bench += ["--rate", "5000", "--seconds"]
        subprocess.run([*bench, "1"], check=True, capture_output=True)
        key_ids = [json.loads(ask(venue, "POST", "/v1/keys", b'{"broker": 7}')[1])["id"] for _ in range(8)]
        CONNECTIONS.own.close()
        with subprocess.Popen([*bench, str(SECONDS), "--skip-setup"]):
            print(json.dumps(add_keys(venue, args.keys)), flush=True)
        print(json.dumps(step_in_during_flood(venue, key_ids)))


if __name__ == "__main__":
    main()
