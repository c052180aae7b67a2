#!/usr/bin/env python3
"""Times batches from their execution until the referee has checked them, with true slots, while nodes are killed.

    benchmarks/checking.py target/release/keelhaul --accounts 30000000 --seconds 300 --kill poster-0 referee-0
    benchmarks/checking.py target/release/keelhaul --up='--mirrors 3 --publish never' --kill mirror-0 --auditor

It reads the status twice a second. A wait runs from the first reading at which a transaction was executed, which is up
to one batch before its seal, to the first at which it was anchored or checked. It prints a line of JSON for each load.
Of a referee that was killed, the counters and the threads' times cover only its last life.
"""

import argparse
import bisect
import json
import shlex
import subprocess
import threading
import time
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import spending
from national import QUIET, figures, room, show
from venue import Venue, build, wait_until

READING_PERIOD = 0.5


class Timeline:
    """When each stage first reached each sequence number."""

    def __init__(self) -> None:
        self.stages: defaultdict[str, list[tuple[int, float]]] = defaultdict(lambda: [(0, 0.0)])
        self.backlog_mib: list[int] = []

    def note(self, stage: str, seq: int) -> None:
        if seq > self.reached(stage):
            self.stages[stage].append((seq, time.time()))

    def reached(self, stage: str) -> int:
        return self.stages[stage][-1][0]

    def waits(self, stage: str, since: float, through: int) -> dict[str, float]:
        later = self.stages[stage]
        executed = ((seq, at) for seq, at in self.stages["executed"] if at >= since and seq <= through)
        waits = sorted(later[bisect.bisect_left(later, (seq, 0.0))][1] - at for seq, at in executed)
        return {"p50": round(waits[len(waits) // 2], 1), "max": round(waits[-1], 1)}


def read_statuses(venue: Venue, timeline: Timeline) -> None:
    headers = {"Authorization": f"Bearer {venue.cluster['keys']['0']}"}
    request = urllib.request.Request(venue.cluster["gateways"][0] + "/v1/status", headers=headers)
    while True:
        with suppress(OSError):
            status = json.load(urllib.request.urlopen(request))
            for stage in ("executed", "anchored", "checked"):
                timeline.note(stage, int(status.get(stage) or 0))
            timeline.backlog_mib.append(int(status["backlog_bytes"]) >> 20)
        time.sleep(READING_PERIOD)


def follow_as_auditor(venue: Venue, timeline: Timeline) -> None:
    added = subprocess.check_output([venue.program, "keys", "add", "--auditor", "--cluster", venue.manifest], text=True)
    sources = [f"--bodies={url}" for url in venue.cluster["gateways"]]
    command = venue.command("audit", "--follow", "--key", added.split()[-1], *sources)
    for line in venue.spawn(*command, stdout=subprocess.PIPE).stdout:
        timeline.note("audited", json.loads(line)["checked_transactions"])


def await_checks(venue: Venue, timeline: Timeline, stages: list[str], since: float) -> dict[str, object]:
    executed = int(venue.status()["executed"])
    wait_until(lambda: all(timeline.reached(stage) >= executed for stage in stages), 1800, READING_PERIOD)
    return {f"{stage}_s": timeline.waits(stage, since, executed) for stage in stages}


def offer(venue: Venue, rate: int, seconds: int, victims: list[str]) -> dict[str, object]:
    """The victims are killed at even intervals, and each is started again at once."""
    start_at = int(time.time()) + 6
    load = venue.start_bench("--rate", rate, "--seconds", seconds, "--skip-setup", "--start-at", start_at)
    back = {}
    with ThreadPoolExecutor() as pool:
        output = pool.submit(load.communicate)
        for place, victim in enumerate(victims, 1):
            time.sleep(max(start_at + seconds * place / (len(victims) + 1) - time.time(), 0))
            [node] = (node for node in venue.nodes if node["name"] == victim)
            venue.stop_node(node)
            back[victim] = round(venue.start_node(node), 1)
        return figures(json.loads(output.result()[0])) | {"back_s": back}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", help="a program or a commit")
    parser.add_argument("--accounts", type=int, default=30_000_000)
    parser.add_argument("--rate", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--up", default="", metavar="FLAGS", help="for `keelhaul up`, as in --up='--archives 1'")
    parser.add_argument("--bench", default="", metavar="FLAGS", help="for `keelhaul bench`")
    parser.add_argument("--kill", nargs="+", default=[], metavar="NODE", help="one after another, during the load")
    parser.add_argument("--burst", type=int, nargs=2, metavar=("RATE", "SECONDS"), help="a second load")
    parser.add_argument("--auditor", action="store_true", help="also run `audit --follow`, with another whole state")
    flags = parser.parse_args()
    workload = ["--workload", "national", "--accounts", flags.accounts, "--seed", flags.seed]
    program, timeline = build(flags.program), Timeline()
    stages = ["anchored", "checked"] + ["audited"] * flags.auditor
    loads = [(flags.rate, flags.seconds, flags.kill)] + ([(*flags.burst, [])] if flags.burst else [])
    with Venue(program, program, ["--brokers", 3000, *shlex.split(flags.up)], workload) as venue:
        for watch in [read_statuses] + [follow_as_auditor] * flags.auditor:
            threading.Thread(target=watch, args=(venue, timeline), daemon=True).start()
        began = time.time()
        venue.bench("--rate", 1, "--seconds", 1, "--shared-connections", *QUIET)
        show(loaded_s=round(time.time() - began), **await_checks(venue, timeline, stages, began))
        venue.bench_flags += shlex.split(flags.bench)
        for rate, seconds, victims in loads:
            began, referee = time.time(), {"referee": venue.pids("referee")[0]}
            before, readings = spending.thread_times(referee), len(timeline.backlog_mib)
            seen = offer(venue, rate, seconds, victims) | await_checks(venue, timeline, stages, began)
            after = spending.thread_times({"referee": venue.pids("referee")[0]})
            spent = spending.micros(after - before, rate * seconds)
            [metrics] = (node["metrics"] for node in venue.status()["nodes"] if node["name"] == "referee-0")
            seen |= {name: count for name, count in metrics.items() if name.startswith("referee_")}
            show(**seen, thread_us=spent["thread_us"], backlog_mib=timeline.backlog_mib[readings::20], **room(venue))


if __name__ == "__main__":
    main()
