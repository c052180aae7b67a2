"""Honest requests are refused as a gateway comes back from being cut off for 3 s.

That was seen once, so this usually passes. A correct venue refuses none (promise 21). With CONTROL=1 nothing is cut.
"""

import json
import subprocess
import time

from scene import CONTROL, main


def scenario(venue):
    venue.launch("--executors", 2, "--slot-ms", 1000)
    venue.wait_healthy()
    load = "--workload market --accounts 20000 --rate 2000 --seconds 25 --json"
    command = [venue.program, "bench", "--cluster", venue.dir / "cluster.json", *load.split()]
    others = [name for name in venue.nodes if name != "gateway-0" and not CONTROL]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
        for _ in range(3):
            time.sleep(5)
            venue.cut([link for other in others for link in (("gateway-0", other), (other, "gateway-0"))])
            time.sleep(3)
            venue.cut([])
        report = json.load(bench.stdout)
    if report["refused"]:
        return f"{report['refused']} transactions were refused"


main(scenario)
