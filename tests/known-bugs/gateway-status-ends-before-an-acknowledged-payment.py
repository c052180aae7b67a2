"""A gateway on the small side of a partition gives a status whose `sequenced` is before an acknowledged payment.

The answer is 200, and only its `outage` hints that the numbers are old. docs/reference/api.md allows that, but
promise 40 does not: the status covers all that was acknowledged, and a gateway that cannot tell says `unavailable`.
A correct gateway refuses, or leaves those numbers out. The control leaves out the cut.
"""

import os
import time

from promises import main, wait_for


def scenario(venue):
    venue.begin("--executors", 2)
    side = ["gateway-1", "resolver-1", "archive-2", "sequencer-2"]
    if os.environ.get("CONTROL") != "1":
        venue.cut([link for a in side for b in venue.nodes if b not in side for link in ((a, b), (b, a))])
    time.sleep(4)
    paid = wait_for("a payment", lambda: (answer := venue.pay("gateway-0"))[0] == 200 and answer[1])
    seq = int(paid["results"][0]["seq"])
    code, status = venue.call("/v1/status", broker=0, gateway="gateway-1")
    if code == 200 and int(status.get("sequenced") or seq) < seq:
        return f"{seq} was acknowledged, but gateway-1 then says that {status['sequenced']} are sequenced"


main(scenario)
