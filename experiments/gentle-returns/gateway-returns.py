"""A gateway under TLS is away for 3 s under load, and returns. DRIVER may name another program for the load."""

import json
import os
import subprocess
import time

from scene import Venue, main


def scenario(venue: Venue) -> None:
    venue.launch("--tls", "--executors", 2, "--brokers", 2000)
    venue.wait_healthy()
    load = "--workload plain --accounts 20000 --brokers 2000 --rate 2000 --reads 0 --workers 4 --seconds 12 --json"
    command = [os.environ.get("DRIVER", venue.program), "bench", "--cluster", venue.dir / "cluster.json", *load.split()]
    start_at = int(time.time()) + 7
    with subprocess.Popen([*command, "--start-at", str(start_at)], stdout=subprocess.PIPE) as bench:
        time.sleep(start_at + 3 - time.time())
        venue.kill("gateway-0")
        time.sleep(3)
        venue.start("gateway-0")
        report = json.loads(bench.communicate()[0])
    print("refused:", report["refused"], "p99 by second:", [round(it["p99_ms"]) for it in report["series"]])


main(scenario)
