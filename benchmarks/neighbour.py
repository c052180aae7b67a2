#!/usr/bin/env python3
"""Stands for a busy host: takes one of this process's cores after another, at random, for 20 ms at a time.

    benchmarks/neighbour.py SECONDS

It needs the right to a real-time priority. Unlike a host, it lets the kernel move a waiting thread to another core.
"""

import os
import random
import sys
import time

TURN_SECONDS = 0.02


def main() -> None:
    cores, end = [*os.sched_getaffinity(0)], time.monotonic() + float(sys.argv[1])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while time.monotonic() < end:
        os.sched_setaffinity(0, [random.choice(cores)])
        turn_end = time.monotonic() + TURN_SECONDS
        while time.monotonic() < turn_end:
            pass


if __name__ == "__main__":
    main()
