"""On full cores, an overload of plain gRPC calls leaves some without an answer for over 5 s.

The venue gets all cores but two, which `bench` has. The gateways cannot read the calls as fast as they come.

Promises 11 and 18. In a correct system every call gets its result or a refusal within 5 s. With CONTROL=1 the same load
comes in sessions.
"""

import json
import os
import subprocess

from launcher import Broken
from scene import CONTROL, main

PROTOCOL = "session" if CONTROL else "grpc"


def scenario(venue):
    cores = sorted(os.sched_getaffinity(0))[:5]
    if len(cores) < 4:
        raise Broken("it needs four cores")
    os.sched_setaffinity(0, cores[:-2])
    venue.launch("--executors", "2")
    os.sched_setaffinity(0, cores[-2:])
    load = f"--workload market-heavy --accounts 20000 --protocol {PROTOCOL} --rate 60000 --seconds 6 --json"
    command = [venue.program, "bench", "--cluster", venue.dir / "cluster.json", *load.split()]
    report = json.loads(subprocess.run(command, capture_output=True, timeout=120).stdout)
    longest = max(report["confirmed_p99_ms"], report["refusal_p99_ms"]) / 1000
    if report["unknown"] or longest > 5:
        return f"{report['unknown']} outcomes were unknown, and the p99 of the answers was {longest:.1f} s"


main(scenario)
