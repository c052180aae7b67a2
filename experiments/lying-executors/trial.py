#!/usr/bin/env python3
"""Has every executor lie under load, corrects the venue, and holds all that it then says to serial execution."""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "benchmarks"))
from venue import Venue, add_load_arguments, loaded_venue, summary, wait_until


def ask(venue: Venue, *words: Any) -> dict[str, Any]:
    return json.loads(subprocess.run(venue.command(*words), stdout=subprocess.PIPE, check=False).stdout)


def export(venue: Venue, what: str) -> Path:
    path = venue.dir / f"{what}.txt"
    subprocess.run([venue.program, "export", what, path, "--cluster", venue.manifest], check=True)
    return path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_load_arguments(parser)
    parser.add_argument("liar", help="the program, built with lie.patch")
    flags = parser.parse_args()
    flags.up += " --slot-ms 500 --set resolver.speculation_cost_min=0"
    with loaded_venue(flags) as venue:
        print("honest:", summary(venue.bench("--rate", flags.rate, "--seconds", 4, "--skip-setup")))
        for executor in venue.of("executor"):
            venue.stop_node(executor)
            venue.start_node(executor, flags.liar)
        load = venue.start_bench("--rate", flags.rate, "--seconds", 12, "--skip-setup")
        time.sleep(6)
        print("verdict:", ask(venue, "challenge", "--batch", ask(venue, "audit")["anchored_batches"]))
        wait_until(lambda: ask(venue, "status")["halted"], 60, 0.5)
        load.communicate()
        told, log = export(venue, "results").read_text().splitlines(), export(venue, "log").read_bytes()

        began = time.monotonic()
        venue.stop()
        recover = [venue.program, "recover", "--dir", venue.dir, "--correct", "--confirm", "--folders", "current"]
        report = json.loads(subprocess.check_output([*recover, "--json"]))
        venue.start()
        listed = [change["seq"] for change in report["correction"].pop("changed_results")]
        print(f"serves after {time.monotonic() - began:.0f} s:", report["correction"], report["may_have_lost"])

        true = export(venue, "results").read_text().splitlines()
        changed = [int(was.split()[0]) for was, now in zip(told, true, strict=True) if was != now]
        print(f"{len(changed)} of {len(true)} results changed, and {len(listed)} were listed")
        assert changed and changed == listed and export(venue, "log").read_bytes() == log
        after = venue.bench("--rate", flags.rate, "--seconds", 2, "--skip-setup", "--check")
        print("corrected:", summary(after), after["check"])
        wait_until(lambda: (status := venue.status())["final"] == status["executed"], 120, 0.5)
        audit = ask(venue, "audit")
        print("audit:", audit["corrections"])
        assert audit["ok"]


if __name__ == "__main__":
    main()
