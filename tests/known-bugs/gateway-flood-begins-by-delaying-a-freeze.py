"""In the first seconds of a flood of connections from many addresses, a freeze on a new connection waits.

In a correct system it gets through at once (promises 52 and 53). With CONTROL=1 the flood fits in the port.
"""

import time

from loads import silent_crowd
from scene import CONTROL, main


def scenario(venue):
    venue.launch("--executors", 1, "--gateways", 1)
    venue.must(0, [{"op": "open_accounts", "first": 1, "broker": 1}])
    sources = [f"127.0.{1 + place // 200}.{1 + place % 200}" for place in range(400)]
    _crowd = silent_crowd(venue.gateways[0], sources, 5_000 if CONTROL else 16_000)
    began = time.monotonic()
    venue.must(0, [{"op": "set_frozen", "account": 1, "frozen": True}])
    if (took := time.monotonic() - began) > 0.5:
        return f"the freeze took {took:.1f} s"


main(scenario)
