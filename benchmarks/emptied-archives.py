#!/usr/bin/env python3
"""Empties every archive's disk under load, and says what brokers noticed and how long the archives took to catch up.

    benchmarks/emptied-archives.py target/release/keelhaul
"""

import argparse
import re
import shutil
import time

from venue import Venue, is_healthy, report_of, summary, wait_until


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--workload", default="market")
    parser.add_argument("--rate", type=int, default=80_000)
    parser.add_argument("--accounts", type=int, default=3_000_000)
    parser.add_argument("--before", type=int, default=150, help="seconds of load before the loss")
    parser.add_argument("--after", type=int, default=100, help="and after it")
    parser.add_argument("--dir", help="keeps the venue there")
    flags = parser.parse_args()
    workload = ["--workload", flags.workload, "--accounts", flags.accounts]
    with Venue(flags.program, flags.program, [], workload, flags.dir) as venue:
        venue.set_up()
        load = venue.start_bench("--rate", flags.rate, "--seconds", flags.before + flags.after)
        time.sleep(flags.before)
        executed, archives = int(venue.status()["executed"]), venue.of("archive")
        for node in archives:
            venue.stop_node(node)
            shutil.rmtree(node["data_dir"])
        began = time.monotonic()
        for node in archives:
            with open(venue.dir / f"logs/{node['name']}.log", "a") as log:
                node["pid"] = venue.spawn(*node["command"], stderr=log).pid
        wait_until(lambda: all(map(is_healthy, archives)), period=0.5)
        print(f"emptied at transaction {executed:,}, and healthy again after {time.monotonic() - began:.0f} s")
        for node in venue.of("resolver"):
            log = (venue.dir / f"logs/{node['name']}.log").read_text()
            loaded = re.findall(r"loaded a checkpoint.*?seq=(\d+)", log)
            print(node["name"], "went back to", loaded[1:] or "nothing")
        report = report_of(load)
        print(summary(report))
        after = report["series"][flags.before - 5 :]
        print("refused in each second:", *(second["refused"] for second in after))
        print("p99 of each second, in ms:", *(round(second["p99_ms"] or 0) for second in after))


if __name__ == "__main__":
    main()
