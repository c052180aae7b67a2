#!/usr/bin/env python3
"""Loads the national book into a new venue, and offers each rate with the back offices' reads and without any.

    benchmarks/national.py target/release/keelhaul --accounts 30000000 --rates 100000
    benchmarks/national.py 48b8ed49 --driver target/release/keelhaul
    benchmarks/national.py target/release/keelhaul --only-with-reads --kill resolver-0 executor-0 --restart --check

It prints a line of JSON for the loading, and one for each run. Times are for one transaction, in the middle of the run,
and `behind_s` says by how many seconds of the load each stage lagged at the beginning and the end of that.
"""

import argparse
import json
import re
import shlex
import subprocess
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, repeat
from pathlib import Path
from typing import Any

import spending
from venue import Venue, build, metrics_page, wait_until

FIGURES = ("offered_rate", "within_200ms_rate", "refused", "unknown", "p50_ms", "p99_ms", "max_ms")
BESIDE = ("small_brokers", "reads", "statements", "asset_lists", "feed_pages")
QUIET = ("--reads", 0, "--statements", 0, "--feeds", 0, "--list-assets", "false")


def add_keys(venue: Venue, brokers: int) -> None:
    """Through the API, which every version has, so that all get their keys in the same way."""
    keys, url = venue.cluster["keys"], venue.cluster["gateways"][0] + "/v1/keys"
    headers = {"Authorization": f"Bearer {keys['0']}", "Content-Type": "application/json"}

    def add(broker: int) -> None:
        request = urllib.request.Request(url, json.dumps({"broker": broker}).encode(), headers)
        keys[str(broker)] = json.load(urllib.request.urlopen(request))["key"]

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(add, range(len(keys), brokers + 1)))
    Path(venue.manifest).write_text(json.dumps(venue.cluster))


def await_stage(venue: Venue, stage: str) -> None:
    executed = int(venue.status()["executed"])
    wait_until(lambda: int(venue.status().get(stage) or 0) >= executed, 3600, 1)


def show(**figures: object) -> None:
    print(json.dumps(figures, separators=(",", ":")), flush=True)


def pids(venue: Venue) -> dict[str, int]:
    return {node["name"]: node["pid"] for node in venue.nodes}


def room(venue: Venue) -> dict[str, object]:
    sizes = subprocess.run(["du", "-sm", venue.dir], capture_output=True, check=False).stdout
    return {"peak_mib": spending.peak_mib(pids(venue)), "disk_mib": int(sizes.split()[0])}


def behind(venue: Venue, rate: int) -> dict[str, float]:
    status = json.loads(subprocess.run(venue.command("status"), capture_output=True, check=False).stdout or "{}")
    reached = {name: status.get(name) for name in ("backed_up", "stored", "checked")}
    reached["root"] = (status.get("batch") or {}).get("last")
    return {name: round((int(status["executed"]) - int(seq)) / rate, 1) for name, seq in reached.items() if seq}


def slow_stages(venue: Venue) -> Counter[str]:
    """The seconds that slow transactions have spent in each stage, at all gateways."""
    sums: Counter[str] = Counter()
    for gateway in venue.of("gateway"):
        for stage, seconds in re.findall(r'slow_stage_seconds_total.*stage="(\w+)".* (\S+)', metrics_page(gateway)):
            sums[stage] += round(float(seconds))
    return sums


def figures(report: dict[str, Any]) -> dict[str, object]:
    beside = {
        name: [report[name].get(figure) for figure in ("p50_ms", "p99_ms", "refused")]
        for name in BESIDE
        if name in report
    }
    return {name: report[name] for name in (*FIGURES, "misses", "check") if name in report} | beside


def run(venue: Venue, rate: int, seconds: int, *flags: object, victim: str | None = None) -> dict[str, object]:
    """Offers one rate. A victim is killed two seconds into it, and started again at once."""
    start_at = int(time.time()) + 6
    load = venue.start_bench("--rate", rate, "--seconds", seconds, "--skip-setup", "--start-at", start_at, *flags)
    with ThreadPoolExecutor() as pool:
        output = pool.submit(load.communicate)
        time.sleep(start_at + 2 - time.time())
        seen: dict[str, object]
        if victim:
            [node] = (node for node in venue.nodes if node["name"] == victim)
            venue.stop_node(node)
            seen = {"killed": victim, "back_s": round(venue.start_node(node), 1)}
        else:
            watched = pids(venue) | {"load": load.pid}
            slow = slow_stages(venue)
            began, before, lags = time.time(), spending.thread_times(watched), [behind(venue, rate)]
            time.sleep(max(start_at + seconds - 0.5 - time.time(), 0.5))
            seen = spending.micros(spending.thread_times(watched) - before, rate * (time.time() - began))
            seen["behind_s"] = [*lags, behind(venue, rate)]
            seen["slow_s"] = slow_stages(venue) - slow
        return figures(json.loads(output.result()[0])) | seen


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", help="a program or a commit")
    parser.add_argument("--driver", help="the program that makes the load, if another")
    parser.add_argument("--accounts", type=int, default=30_000_000)
    parser.add_argument("--brokers", type=int, default=3000)
    parser.add_argument("--rates", type=int, nargs="+", default=[100_000])
    parser.add_argument("--seconds", type=int, nargs="+", default=[30], help="for each rate, and the last for the rest")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--up", default="", metavar="FLAGS", help="for `keelhaul up`, as in --up='--executors 8'")
    parser.add_argument("--bench", default="", metavar="FLAGS", help="for `keelhaul bench`")
    parser.add_argument("--only-with-reads", action="store_true")
    parser.add_argument("--kill", nargs="+", default=[], metavar="NODE", help="each in one more run at the first rate")
    parser.add_argument("--positions", action="store_true", help="then time the writing of all positions")
    parser.add_argument("--referee", action="store_true", help="then wait until the referee has checked everything")
    parser.add_argument("--restart", action="store_true", help="then stop everything, and time its return")
    parser.add_argument("--check", action="store_true", help="end with a run that is held to serial execution")
    flags = parser.parse_args()
    workload = ["--workload", "national", "--accounts", flags.accounts, "--brokers", flags.brokers]
    workload += ["--seed", flags.seed, *shlex.split(flags.bench)]
    program, driver = build(flags.program), build(flags.driver or flags.program)
    with Venue(program, driver, shlex.split(flags.up), workload) as venue:
        add_keys(venue, flags.brokers)
        began = time.monotonic()
        venue.bench("--rate", 1, "--seconds", 1, "--shared-connections", *QUIET)
        loaded = time.monotonic()
        await_stage(venue, "anchored")
        show(loaded_s=round(loaded - began), anchored_s=round(time.monotonic() - began), **room(venue))
        for rate, seconds in zip(flags.rates, chain(flags.seconds, repeat(flags.seconds[-1])), strict=False):
            for reads in [QUIET, ()][flags.only_with_reads :]:
                show(has_reads=not reads, **run(venue, rate, seconds, *reads))
        show(**room(venue))
        for victim in flags.kill:
            show(**run(venue, flags.rates[0], flags.seconds[-1], victim=victim))
        if flags.positions:
            began, path = time.monotonic(), venue.dir / "positions.parquet"
            subprocess.run([driver, "positions", "--cluster", venue.manifest, path], check=True)
            show(positions_s=round(time.monotonic() - began), positions_mib=path.stat().st_size >> 20)
            path.unlink()
        if flags.referee:
            began = time.monotonic()
            await_stage(venue, "checked")
            show(checked=venue.status()["checked"], after_s=round(time.monotonic() - began))
        if flags.restart:
            venue.stop()
            began = time.monotonic()
            venue.start()
            show(restarted_s=round(time.monotonic() - began, 1))
        if flags.check:
            show(**figures(venue.bench("--rate", flags.rates[0], "--seconds", 5, "--skip-setup", "--check")))


if __name__ == "__main__":
    main()
