#!/usr/bin/env python3
"""Times a back office's questions over HTTP, on a running venue whose history a workload has made.

    benchmarks/history-questions.py CLUSTER_JSON STORE_FOLDER [--accounts 3000000]

It needs Python's `duckdb`, for the three queries in docs/brokers/history.md.
"""

import argparse
import collections
import json
import random
import re
import statistics
import time
import urllib.request
from pathlib import Path

import duckdb

BUSINESS_DAY = "2027-01-04"
MARKET_MAKER = 1
SAMPLES = 100


class Gateway:
    def __init__(self, cluster):
        self.url, self.keys = cluster["gateways"][0], cluster["keys"]

    def get(self, path, broker=0):
        headers = {"Authorization": f"Bearer {self.keys[str(broker)]}"}
        with urllib.request.urlopen(urllib.request.Request(self.url + path, headers=headers)) as answer:
            return json.load(answer)

    def statement(self, account, options):
        """Yields its pages, each of which must add up."""
        start = 1
        while start:
            page = self.get(f"/v1/accounts/{account}/statement?from={start}&{options}")
            balances = collections.Counter({asset: int(amount) for asset, amount in page["opening"].items()})
            for line in page["lines"]:
                balances[str(line["asset"])] += int(line["amount"])
            assert {asset: str(amount) for asset, amount in balances.items() if amount} == page["closing"]
            yield page
            start = page.get("next")

    def memory(self):
        nodes = [node for node in self.get("/v1/status")["nodes"] if node["up"]]
        sizes = {node["name"]: node["metrics"]["memory_resident_bytes"] / 2**20 for node in nodes}
        return ", ".join(f"{name} {sizes[name]:.0f} MiB" for name in ["gateway-0", "archive-0"])


def time_each(name, questions, ask):
    waits = []
    for question in questions:
        began = time.monotonic()
        ask(question)
        waits.append((time.monotonic() - began) * 1e3)
    print(f"{name}: median {statistics.median(waits):.0f} ms, worst of {len(waits)} {max(waits):.0f} ms", flush=True)


def ask_the_gateway(gateway, stored, arguments):
    accounts = random.sample(range(3, arguments.accounts), SAMPLES)
    time_each("an ordinary account's day", accounts, lambda it: list(gateway.statement(it, f"date={BUSINESS_DAY}")))

    def look_up(entry):
        found = gateway.get(f"/v1/streams/{entry['stream']}/{entry['number']}", entry["tx"]["by"])
        assert found["seq"] == entry["seq"]

    # The references are read from the files, so that no cache of the venue's has seen them.
    seqs = ", ".join(str(random.randrange(stored // 10, stored)) for _ in range(SAMPLES))
    query = f"SELECT seq, stream_broker, stream, number FROM 'transactions/**/*.parquet' WHERE seq IN ({seqs})"
    rows = duckdb.sql(query).fetchall()
    entries = [{"seq": str(seq), "tx": {"by": by}, "stream": name, "number": number} for seq, by, name, number in rows]
    time_each("a lookup by reference", random.sample(entries, len(entries)), look_up)

    print(f"before the market maker's statement: {gateway.memory()}")
    began, lines = time.monotonic(), 0
    for page in gateway.statement(MARKET_MAKER, "limit=10000"):
        lines += len(page["lines"])
        if time.monotonic() > began + arguments.seconds:
            break
    print(f"after {lines:,} lines of it in {time.monotonic() - began:.0f} s: {gateway.memory()}")
    starts = [random.randrange(1, stored) for _ in range(20)]
    path = f"/v1/accounts/{MARKET_MAKER}/statement?limit=10000&from="
    time_each("10,000 lines of it from anywhere", starts, lambda start: gateway.get(f"{path}{start}"))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("store", type=Path)
    parser.add_argument("--accounts", type=int, default=3_000_000)
    parser.add_argument("--seconds", type=int, default=30, help="for which the market maker's statement is read")
    arguments = parser.parse_args()
    random.seed(71)
    duckdb.sql(f"SET threads = 4; SET file_search_path = '{arguments.store}'")
    gateway = Gateway(json.loads(arguments.cluster.read_text()))
    stored = int(gateway.get("/v1/status")["stored"])
    sizes = {
        folder: sum(file.stat().st_size for file in (arguments.store / folder).rglob("*") if file.is_file())
        for folder in ["transactions", "legs", "index", "backup", "snapshots"]
    }
    print(f"{stored:,} stored; bytes each: " + ", ".join(f"{it} {size / stored:.1f}" for it, size in sizes.items()))
    ask_the_gateway(gateway, stored, arguments)

    guide = (Path(__file__).parent.parent / "docs/brokers/history.md").read_text()
    queries = re.findall(r"```sql\n(.*?)```", guide, re.S)
    count = "SELECT count(*), min(seq), max(seq), sum(seq) FROM 'transactions/**/*.parquet'"
    for query in [*queries, count]:
        began = time.monotonic()
        rows = duckdb.sql(query).fetchall()
        seconds = time.monotonic() - began
        print(f"DuckDB on 4 threads, {seconds:.1f} s: {len(rows)} rows, the first {rows[:1]}", flush=True)


if __name__ == "__main__":
    main()
