#!/usr/bin/env python3
"""Keeps a venue's S3 store slow, full or away under load, and then checks that no row is missing or repeated.

    benchmarks/store-outage.py --fault away --minutes 60 --rate 2000

The store is `s3s-fs` behind a proxy that causes the fault. It needs that program, and Python's `duckdb`.
It prints a line for each minute, and fails if a transaction was refused or the tables differ from the venue's answers.
"""

import argparse
import asyncio
import filecmp
import os
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import duckdb
from venue import Venue, summary

CREDENTIALS = {"AWS_ACCESS_KEY_ID": "keelhaul", "AWS_SECRET_ACCESS_KEY": "for-benchmarks"}
# A slow store waits this long before each request, and then moves this much a second on each connection.
SLOW_DELAY_SECONDS = 3
SLOW_BYTES_PER_SECOND = 100_000
FULL = b"HTTP/1.1 507 Insufficient Storage\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"
TABLES = {
    "results": "SELECT seq, status, amount FROM 'STORE/transactions/**/*.parquet' ORDER BY seq",
    "legs": "SELECT seq, kind, from_account, to_account, asset, amount "
    "FROM 'STORE/legs/**/*.parquet' ORDER BY seq, leg",
}


class Proxy:
    """Passes connections on to the S3 server, as far as `fault` allows."""

    def __init__(self, port, server_port):
        self.fault = None
        self.server_port = server_port
        threading.Thread(target=asyncio.run, args=[self.listen(port)], daemon=True).start()

    async def listen(self, port):
        await (await asyncio.start_server(self.connect, "127.0.0.1", port)).serve_forever()

    async def connect(self, from_client, to_client):
        from_server, to_server = await asyncio.open_connection("127.0.0.1", self.server_port)
        await asyncio.gather(self.copy(from_client, to_server, to_client), self.copy(from_server, to_client, to_server))

    async def copy(self, source, sink, back):
        try:
            while (chunk := await source.read(1 << 16)) and self.fault != "away":
                if self.fault == "full" and chunk.startswith(b"PUT /"):
                    back.write(FULL)
                    break
                if self.fault == "slow":
                    is_request = chunk.startswith((b"PUT /", b"GET /", b"HEAD /", b"POST /", b"DELETE /"))
                    await asyncio.sleep(is_request * SLOW_DELAY_SECONDS + len(chunk) / SLOW_BYTES_PER_SECOND)
                sink.write(chunk)
                await sink.drain()
        except ConnectionError:
            pass
        sink.close()
        back.close()


class StoredVenue(Venue):
    def __init__(self, arguments, folder, store):
        up_flags = ["--store", store, "--executors", arguments.executors]
        load = ["--workload", arguments.workload, "--accounts", arguments.accounts, "--rate", arguments.rate]
        super().__init__(arguments.program, arguments.program, up_flags, load, folder / "venue")
        self.misses = 0

    def load_for_a_minute(self, label):
        report = self.bench("--seed", 71, "--seconds", 60, "--reads", 200)
        self.misses += report["refused"] + report["unknown"]
        status = self.status()
        figures = {stage: status[stage] for stage in ["executed", "anchored", "stored"]}
        archives = [node["metrics"] for node in status["nodes"] if node["role"] == "archive"]
        figures["archive_mib"] = max(int(metrics.get("memory_resident_bytes", 0)) >> 20 for metrics in archives)
        print(label, summary(report), " ".join(f"{name}={value}" for name, value in figures.items()), flush=True)

    def wait_until_stored(self):
        began, goal = time.monotonic(), int(self.status()["executed"])
        while min(int((status := self.status())["stored"]), int(status["anchored"])) < goal:
            if time.monotonic() > began + 900:
                raise SystemExit(f"the store does not catch up: it has {status['stored']} of {goal}")
            time.sleep(1)
        print(f"all {goal:,} are stored and anchored after {time.monotonic() - began:.0f} s more", flush=True)

    def check_tables(self):
        for name, query in TABLES.items():
            exported, read = self.dir / f"{name}.exported", self.dir / f"{name}.read"
            subprocess.run([self.program, "export", name, exported, "--cluster", self.manifest], check=True)
            query = query.replace("STORE", f"{self.dir.parent}/s3/bucket/venue")
            duckdb.sql(f"SET threads = 2; COPY ({query}) TO '{read}' (FORMAT csv, HEADER false, SEP ' ', NULL '-')")
            if not filecmp.cmp(exported, read, shallow=False):
                raise SystemExit(f"the tables differ from the exported {name}")
            print(f"the tables equal the exported {name}", flush=True)
            exported.unlink()
            read.unlink()


def rehearse(arguments, folder):
    port = arguments.base_port
    (folder / "s3/bucket").mkdir(parents=True)
    keys = ["--access-key", CREDENTIALS["AWS_ACCESS_KEY_ID"], "--secret-key", CREDENTIALS["AWS_SECRET_ACCESS_KEY"]]
    server = [arguments.s3_server, "--host", "127.0.0.1", "--port", str(port), *keys, folder / "s3"]
    proxy = Proxy(port + 1, port)
    with subprocess.Popen(server, stdout=subprocess.DEVNULL) as s3:
        try:
            with StoredVenue(arguments, folder, f"s3://bucket/venue?endpoint=http://127.0.0.1:{port + 1}") as venue:
                for fault, minutes in (None, 2), (arguments.fault, arguments.minutes), (None, 2):
                    proxy.fault = fault
                    for _ in range(minutes):
                        venue.load_for_a_minute(fault or "healthy")
                venue.wait_until_stored()
                venue.check_tables()
        finally:
            s3.terminate()
    if venue.misses:
        raise SystemExit(f"{venue.misses} transactions were refused or had no answer")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", default="target/release/keelhaul")
    parser.add_argument("--s3-server", default="s3s-fs")
    parser.add_argument("--fault", choices=["slow", "full", "away"], required=True)
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument("--workload", default="close")
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--accounts", type=int, default=20_000)
    parser.add_argument("--executors", type=int, default=2)
    parser.add_argument("--base-port", type=int, default=27_700)
    parser.add_argument("--dir", type=Path, help="the folder to work in, which is kept")
    arguments = parser.parse_args()
    os.environ.update(CREDENTIALS)
    with tempfile.TemporaryDirectory() as folder:
        rehearse(arguments, arguments.dir or Path(folder))


if __name__ == "__main__":
    main()
