#!/usr/bin/env python3
"""One version's turn on `national`: the steps of benchmarks/national.py, each with its own length, printed tersely.

PYTHONPATH=benchmarks benchmarks/results/release-0.5/turn.py PROGRAM DRIVER ACCOUNTS SEED STEP...

A step is `restart`, `check`, or KIND:RATE:SECONDS, where KIND is quiet, reads, grpc, http, or a node to kill.
"""

import re
import sys
import time
from typing import Any

import national
from venue import Venue

FLAGS = {
    "quiet": national.QUIET,
    "reads": (),
    "grpc": (*national.QUIET, "--protocol", "grpc"),
    "http": (*national.QUIET, "--protocol", "http"),
}


def say(*words: object) -> None:
    print(*(re.sub(r"['\s]", "", str(word)) for word in words), flush=True)


def terse(by_role: dict[str, float], count: int) -> dict[str, float]:
    return {role[:3]: figure for role, figure in sorted(by_role.items(), key=lambda pair: -pair[1])[:count]}


def offer(venue: Venue, kind: str, rate: str, seconds: str) -> list[object]:
    victim = None if kind in FLAGS else kind
    seen: dict[str, Any] = national.run(venue, int(rate), int(seconds), *FLAGS.get(kind, ()), victim=victim)
    words: list[object] = [[round(seen[name], 1) for name in national.FIGURES]]
    words += [{name[:2]: [round(n or 0) for n in seen[name]] for name in national.BESIDE if name in seen}]
    if victim:
        return [*words, "back_s", seen["back_s"]]
    words += ["cpu", terse(seen["cpu_us"], 6), "thread", terse(seen["busiest_thread_us"], 5)]
    return [*words, "behind", [list(lags.values()) for lags in seen["behind_s"]]]


def take(venue: Venue, step: str) -> list[object]:
    if step == "restart":
        room: dict[str, Any] = national.room(venue)
        say("mib", terse(room["peak_mib"], 5), "disk", room["disk_mib"])
        venue.stop()
        began = time.monotonic()
        venue.start()
        return [round(time.monotonic() - began, 1)]
    if step == "check":
        return [venue.bench("--rate", 1000, "--seconds", 1, "--skip-setup", "--check", *national.QUIET)["check"]]
    return offer(venue, *step.split(":"))


def main(program: str, driver: str, accounts: str, seed: str, *steps: str) -> None:
    workload = ["--workload", "national", "--accounts", accounts, "--brokers", 3000, "--seed", seed]
    started = time.monotonic()
    with Venue(program, driver, [], workload, seconds_max=90) as venue:
        national.add_keys(venue, 3000)
        began = time.monotonic()
        venue.bench("--rate", 1, "--seconds", 1, "--shared-connections", *national.QUIET)
        say("seed", seed, "keys_s", round(began - started), "loaded_s", round(time.monotonic() - began))
        national.await_anchor(venue)
        anchored = round(time.monotonic() - began)
        room: dict[str, Any] = national.room(venue)
        say("anchored_s", anchored, "mib", terse(room["peak_mib"], 4))
        for step in steps:
            try:
                say(step, *take(venue, step))
            except Exception as error:  # noqa: BLE001 - the later steps are still worth having
                say(step, "FAILED", repr(error)[:150])


if __name__ == "__main__":
    main(*sys.argv[1:])
