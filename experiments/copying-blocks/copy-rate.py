#!/usr/bin/env python3
"""Times how fast a resolver copies blocks from an archive. The first run records some, and keeps them in FOLDER."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "benchmarks"))
from venue import QUIET, Venue, parser_of, wait_for

MACHINES = "127.0.1.1 sequencer archive ledger gateway poster\n127.0.1.[1-2] executor resolver\n"
ARCHIVE, WORKING, RETURNING = "archive-0", "resolver-0", "resolver-1"

parser = parser_of(__doc__)
parser.add_argument("folder", type=Path)
parser.add_argument("programs", nargs="+")
parser.add_argument("--accounts", type=int, default=3_000_000)
parser.add_argument("--seconds", type=int, default=100, help="of recording")
parser.add_argument("--rounds", type=int, default=3)
parser.add_argument("--delay-ms", type=int, default=0, help="added to each reply, as a busy archive would")
parser.add_argument("--perf", help="where to write a profile of the archive and the resolver")
flags = parser.parse_args()


def executed(name: str) -> float:
    try:
        return venue.metric(name, "executed_seq")
    except OSError:
        return 0


def thread_seconds(name: str) -> dict[str, float]:
    """The processor time of a node's threads, by their ids."""
    tasks = Path(f"/proc/{venue.pids[name]}/task").iterdir()
    return {it.name: int((it / "schedstat").read_text().split()[0]) / 1e9 for it in tasks}


def record() -> None:
    # No checkpoint follows the first, so a resolver has all the traffic to copy.
    grace = "archive.checkpoint_grace_ms=36000000"
    venue.deploy(MACHINES, "--store", f"file://{venue.work}/store", "--brokers", 3000, "--set", grace)
    venue.load_book()
    first = executed(WORKING)
    venue.bench("--skip-setup", "--in-flight", 20_000, "--seconds", flags.seconds, "--shared-connections", *QUIET)
    time.sleep(3)
    kept.write_text(json.dumps([first, executed(WORKING)]))
    venue.stop()


def time_copying(program: str) -> None:
    # Without its headers the archive makes no checkpoint.
    disk = venue.data(ARCHIVE) / "disk"
    for file in [disk / "headers", *sorted(disk.glob("manifest-*"))[1:]]:
        file.unlink(missing_ok=True)
    venue.set_faults(ARCHIVE)
    venue.start(ARCHIVE, WORKING, program=program)
    wait_for("the other resolver", lambda: executed(WORKING) >= last, 600, 0.1)
    venue.set_faults(ARCHIVE, f"delay_ms = {flags.delay_ms}")
    time.sleep(2)
    venue.start(RETURNING, program=program)
    wait_for("the book", lambda: executed(RETURNING) > first, 600, 0.02)
    pids = f"{venue.pids[ARCHIVE]},{venue.pids[RETURNING]}"
    perf = flags.perf and subprocess.Popen([*"perf record -qg -e cpu-clock -F 999 -p".split(), pids, "-o", flags.perf])
    before = {name: thread_seconds(name) for name in (ARCHIVE, RETURNING)}
    began, count = time.monotonic(), last - executed(RETURNING)
    wait_for("the blocks", lambda: executed(RETURNING) >= last, 600, 0.02)
    print(f"{program}: {count:,.0f} at {count / (time.monotonic() - began):,.0f} a second; µs of each thread:", end="")
    for name, earlier in before.items():
        spent = sorted((seconds - earlier.get(it, 0) for it, seconds in thread_seconds(name).items()), reverse=True)
        print(f" {name}", *(f"{1e6 * it / count:.2f}" for it in spent[:5]), end=";")
    print(flush=True)
    if perf:
        perf.terminate()
        perf.wait()
    venue.stop()


os.makedirs(flags.folder, exist_ok=True)
kept = flags.folder / "recorded.json"
workload = ["--workload", "national", "--accounts", flags.accounts, "--brokers", 3000]
with Venue(flags.programs[0], flags.folder.resolve(), workload=workload) as venue:
    if not kept.exists():
        record()
    venue.read_cluster_file()
    first, last = json.loads(kept.read_text())
    for program in flags.programs * flags.rounds:
        time_copying(program)
