"""`resume --confirm` lets a majority of whole disks go on without the replica that they cannot hear.

One sequencer of three is cut off from the other two, and those restart before it is excused. Their `/health` says to
run `resume`. But the operator still reaches the third one's HTTP port, so the order leaves nobody out
(`silent(surveys)` in crates/platform/replicated-log/src/operator.rs). The command fails after 30 s, however often it is
run, and two whole sequencers that are in touch serve nothing for as long as the cut lasts.

Promise 62, and so 13. CONTROL=1 pauses the third sequencer, so that the operator does not reach it either.
"""

import signal
import time

from launcher import require
from scene import CONTROL, main


def scenario(venue):
    venue.launch("--slot-ms", 1000)
    venue.fund()
    *rest, apart = venue.named("sequencer")
    if CONTROL:
        venue.signal(apart, signal.SIGSTOP)
    else:
        venue.cut([link for other in rest for link in [(apart, other), (other, apart)]])
    time.sleep(3)
    require(venue.serves_within(20), "two sequencers do not serve")
    venue.kill(*rest)
    venue.start(*rest)
    time.sleep(3)
    require(venue.pay()[0] != 200, "the log started without the third")
    for _ in range(2):
        done = venue.run("resume", "--dir", venue.dir, "--confirm")
        if venue.serves_within(10):
            return None
    return f"resume exits with {done.returncode} ({done.stderr.strip()}), and a payment gets {venue.pay()}"


main(scenario)
