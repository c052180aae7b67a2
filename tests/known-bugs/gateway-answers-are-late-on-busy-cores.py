"""On saturated cores, a large page of the log takes over 5 s.

A correct gateway gives a shorter page or an error in time (promise 18). With CONTROL=1 the cores are free.
"""

import os
import time
from http.client import HTTPConnection

from loads import busy
from scene import CONTROL, main


def scenario(venue):
    venue.launch("--executors", 1, "--gateways", 1)
    venue.must(0, [{"op": "list_asset", "asset": 1, "symbol": "EUR", "kind": "cash"}])
    venue.must(0, [{"op": "open_accounts", "first": 1, "count": 20, "broker": 1}])
    for _ in range(4):
        venue.must(0, [{"op": "issue", "asset": 1, "first": 1, "count": 4, "amount": 1}] * 5_000)
    cores = os.sched_getaffinity(0)
    for rivals in (60, 90, 120, 150):
        with busy(cores, 0 if CONTROL else rivals * len(cores)):
            connection, began = HTTPConnection(venue.gateways[0].removeprefix("http://")), time.monotonic()
            connection.request("GET", "/v1/log?limit=20000", headers={"Authorization": f"Bearer {venue.keys['0']}"})
            answer = connection.getresponse()
            answer.read()
            if (took := time.monotonic() - began) > 5:
                return f"the answer, {answer.status}, took {took:.1f} s"


main(scenario)
