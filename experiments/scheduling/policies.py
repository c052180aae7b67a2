#!/usr/bin/env python3
"""Switches a running venue's threads between ways of scheduling, from outside, under one steady load of `national`.

    experiments/scheduling/policies.py target/release/keelhaul --rate 220000 --rounds 3 as-built idle confined

It needs root, to give priorities back. Each turn's first second is left out.
"""

import os
import random
import re
import statistics
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

sys.path.append(str(Path(__file__).resolve().parents[2] / "benchmarks"))

from figures import Json, in_brief, say  # noqa: E402
from venue import REPOSITORY, Venue, build, from_kept_book, parser_of  # noqa: E402

CORES = sorted(os.sched_getaffinity(0))
BASE = os.nice(0)
TASKS = re.compile(
    "hasher|history-(wri|mer|che|swe|sea)|compactor|compression|snapshots|backup-ch|root-ch|writes|loader"
)
WARM_UP_SECONDS = 4


class Way(NamedTuple):
    nice: int = 0
    policy: int = os.SCHED_OTHER
    cores: list[int] = CORES


def last(share: float) -> list[int]:
    return CORES[-round(share * len(CORES)) :]


# `task` is background work, `rear` the rest that no payment waits for, `rules` the executors, and `hot` the threads
# of gateways, sequencers and resolvers that every payment passes. What a policy does not name stays as it was built.
POLICIES: dict[str, dict[str, Way]] = {
    "as-built": {},
    "never-late": {"task": Way(10)},
    "graded": {"task": Way(19, os.SCHED_BATCH), "rear": Way(10, os.SCHED_BATCH), "rules": Way(3), "pool": Way(3)},
    "idle": {"task": Way(10, os.SCHED_IDLE)},
    "all-idle": {"task": Way(10, os.SCHED_IDLE), "rear": Way(10, os.SCHED_IDLE)},
    "confined": {"task": Way(10, cores=last(1 / 4))},
    "all-confined": {"task": Way(10, cores=last(1 / 4)), "rear": Way(cores=last(1 / 4))},
    "reserved": {"task": Way(10, cores=last(1 / 4)), "rear": Way(cores=last(1 / 4))}
    | {kind: Way(cores=last(5 / 8)) for kind in ("rules", "pool")},
    "confined-idle": {"task": Way(10, os.SCHED_IDLE, last(1 / 4))},
    "confined-graded": {"task": Way(10, os.SCHED_BATCH, last(1 / 4)), "rear": Way(5, os.SCHED_BATCH)},
    "eighth": {"task": Way(10, cores=last(1 / 8))},
    "raised": {"hot": Way(-10)},
}


def kind_of(role: str, thread: str) -> str:
    if TASKS.match(thread) or role == "referee":
        return "task"
    if role in ("archive", "ledger", "poster", "clerk") or thread.startswith("feed"):
        return "rear"
    return "rules" if role == "executor" else "pool" if re.match("engine|lanes", thread) else "hot"


def threads(venue: Venue) -> Iterator[tuple[int, str, str]]:
    for name in venue.nodes:
        for task in Path(f"/proc/{venue.pids[name]}/task").iterdir():
            with suppress(OSError):
                yield int(task.name), name.split("-")[0], re.sub(r"-?\d+$", "", (task / "comm").read_text().strip())


def times(venue: Venue) -> dict[tuple[int, str], list[int]]:
    found = {}
    for thread, role, name in threads(venue):
        with suppress(OSError):
            found[thread, f"{role}/{name}"] = [*map(int, Path(f"/proc/{thread}/schedstat").read_text().split())]
    return found


def apply(venue: Venue, policy: dict[str, Way]) -> dict[int, Way]:
    """Gives how the threads that it changed were before."""
    before = {}
    for thread, role, name in threads(venue):
        if way := policy.get(kind_of(role, name)):
            with suppress(OSError):
                nice, cores = os.getpriority(os.PRIO_PROCESS, thread) - BASE, [*os.sched_getaffinity(thread)]
                before[thread] = Way(nice, os.sched_getscheduler(thread), cores)
                put(thread, way)
    return before


def put(thread: int, way: Way) -> None:
    with suppress(OSError):
        # Setting the policy would also forget a short slice.
        if os.sched_getscheduler(thread) != way.policy:
            os.sched_setscheduler(thread, way.policy, os.sched_param(0))
        os.setpriority(os.PRIO_PROCESS, thread, BASE + way.nice)
        os.sched_setaffinity(thread, way.cores)


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("program", type=build)
    parser.add_argument("policies", nargs="*", default=[*POLICIES])
    for name, default in ("rate", 220_000), ("rounds", 2), ("seconds", 5), ("accounts", 30_000_000):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--books", type=Path, default=REPOSITORY / "target/books")
    flags = parser.parse_intermixed_args()
    turns = [name for _ in range(flags.rounds) for name in random.sample(flags.policies, len(flags.policies))]
    spent: dict[str, list[Counter[str]]] = defaultdict(lambda: [Counter(), Counter()])

    def take_turns() -> Json:
        began = time.time()
        for number, name in enumerate(turns, 1):
            before, first = apply(venue, POLICIES[name]), times(venue)
            time.sleep(max(began + number * flags.seconds - time.time(), 0))
            for key, figures in times(venue).items():
                for which, total in enumerate(spent[name]):
                    total[key[1]] += figures[which] - first.get(key, [0, 0])[which]
            for thread, way in before.items():
                put(thread, way)
        return {}

    workload = ["--workload", "national", "--accounts", flags.accounts, "--brokers", 3000, "--seed", 1]
    pace = ["--rate", flags.rate, "--seconds", len(turns) * flags.seconds, "--warm-up", WARM_UP_SECONDS]
    pace += ["--warm-up-rate", min(flags.rate, 100_000), "--traffic-seed", random.randrange(10**6)]
    with from_kept_book(flags.books, flags.program, flags.program, ["--tls", "--brokers", 3000], workload) as venue:
        report = venue.offer(pace, take_turns, WARM_UP_SECONDS)
    say(" ".join(turns), in_brief(report))
    for name in flags.policies:
        seconds = [
            it
            for at, it in enumerate(report["series"])
            if at % flags.seconds and turns[at // flags.seconds :][:1] == [name]
        ]
        say(
            name,
            {
                "p50": round(statistics.median(it["p50_ms"] for it in seconds), 1),
                "p99s": sorted(round(it["p99_ms"]) for it in seconds),
            },
        )
        (ran, waited), whole = spent[name], 1e9 * flags.seconds * flags.rounds
        print(
            "   cores run/waited:",
            *(f"{it}={ns / whole:.2f}/{waited[it] / whole:.2f}" for it, ns in ran.most_common(22)),
        )


if __name__ == "__main__":
    main()
