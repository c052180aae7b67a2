"""After a pause of 0.5 s, clients that hang up after 250 ms and connect again keep a gateway overloaded.

The gateway has a third of a core, which carried the same load before. A correct one serves it again within seconds
(promises 11 and 21). With CONTROL=1 there is no pause.
"""

import os
import signal
import time

from launcher import Broken
from loads import begin_small, busy, offer, total
from scene import CASH, CONTROL, main


def scenario(venue):
    os.environ["PATIENCE"] = "250ms"
    begin_small(venue)
    with busy(os.sched_getaffinity(pid := venue.nodes["gateway-0"]["pid"]), 2):

        def pause():
            time.sleep(3.4)
            if not CONTROL:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.5)
                os.kill(pid, signal.SIGCONT)

        for rate in (6_500, 8_000, 9_500, 12_000, 16_000):
            seconds = offer(venue, "over HTTP/1.1", "http1", 200, CASH, [rate // 2] + [rate] * 8, pause)
            before, after = (total(part, "ok") / rate / 2 for part in (seconds[1:3], seconds[-2:]))
            if before < 0.7:
                raise Broken("the gateway recovered from each load that it could carry")
            if after < before - 0.2:
                return f"{before:.0%} of {rate} calls a second were served before the pause, and {after:.0%} 4 s after"


main(scenario)
