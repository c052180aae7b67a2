"""One request of slow calls stops every broker until all have run, if a resolver dies before it has objected.

The dead one may have answered the request, so the survivor must not strike it.

Promises 15 and 52. In a correct system the other broker's payment is answered within seconds. With CONTROL=1 both
resolvers run on, and the request is struck.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from launcher import code_of
from scene import CASH, CONTROL, main, transfer
from slow_rules import FUND, SLOW, set_up_sleeper


def scenario(venue):
    def fault(number):
        if not CONTROL:
            os.kill(venue.nodes["resolver-1"]["pid"], number)

    set_up_sleeper(venue)
    with ThreadPoolExecutor(1) as pool:
        fault(signal.SIGSTOP)
        pool.submit(venue.submit, 1, [transfer(10, 11, FUND, SLOW)] * 2000)
        time.sleep(0.2)
        fault(signal.SIGKILL)
        end = time.monotonic() + 10
        while time.monotonic() < end:
            if code_of(venue.submit(2, [transfer(20, 21, CASH, 1)])) == "ok":
                return None
            time.sleep(0.2)
    return "another broker could not pay for 10 s"


main(scenario)
