"""In the first seconds of a flood of connections from many addresses, a freeze on a new connection waits.

In a correct system it gets through at once (promises 52 and 53). With CONTROL=1 the flood fits in the port.
"""

import os
import time

from gateway import cluster, run, silent_crowd


def main():
    with cluster("--executors", 1, "--gateways", 1) as venue:
        venue.submit([{"op": "open_accounts", "first": 1, "broker": 1}])
        sources = [f"127.0.{1 + place // 200}.{1 + place % 200}" for place in range(400)]
        _crowd = silent_crowd(venue.gateways[0], sources, 5_000 if os.environ.get("CONTROL") == "1" else 16_000)
        began = time.monotonic()
        venue.submit([{"op": "set_frozen", "account": 1, "frozen": True}])
        if (took := time.monotonic() - began) > 0.5:
            return f"the freeze took {took:.1f} s"


run(main)
