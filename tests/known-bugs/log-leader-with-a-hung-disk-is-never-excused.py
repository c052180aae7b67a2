"""Once a sequencer's disk has hung for longer than `excuse_ms`, the other two can restart with no operator.

A leader whose disk hangs leads on while both followers answer (`Election::cause_to_resign`), until 16 MiB wait for its
disk. A leader is never excused. When a healthy follower then restarts, the leader resigns (c30b984e) and blocks on its
disk, and the follower waits for it for ever. Two whole, running sequencers serve nothing.

Promises 13, 14 and 258. CONTROL=1 hangs a follower's disk instead. Needs `cc`.
"""

import time

from launcher import require
from scene import CONTROL, main
from slow_disks import HUNG, begin, spoil


def scenario(venue):
    settings = ["excuse_ms=5000", "election_ms=600", "patience_ms=600"]  # Busy cores must cause no election.
    begin(venue, HUNG, *(f"--set=sequencer.{it}" for it in settings))
    leader = venue.leader()
    restarted, other = (name for name in venue.named("sequencer") if name != leader)
    spoil(venue, other if CONTROL else leader)
    for _ in range(20):
        require(venue.serves_within(10), "the venue does not serve beside a hung disk")
        time.sleep(1)
    require(venue.health(restarted)[0] == 200, "the follower is not healthy")
    print(leader, venue.health(leader))
    venue.kill(restarted)
    time.sleep(2)
    venue.start(restarted)
    if not venue.serves_within(30):
        return f"30 s after a healthy follower's restart, a payment gets {venue.pay()}"


main(scenario)
