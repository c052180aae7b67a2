"""A newcomer that is listed and never starts costs no spare (promise 257), and with one of three sequencers excused the
others can restart singly with no operator (promises 258 and 13).

Two sequencers are added to the list, and their machines are not up yet. One of the three voters is down and excused.
When the follower restarts, the venue serves nothing until an operator acts, though the leader never stopped. Without a
leader's quorum, a starting replica waits for most of the *listed* (`accounted.are_most_of(member.listed)`,
crates/platform/replicated-log/src/recovery/target.rs). docs/operators/changes.md warns only of "a restart of the whole
log".

CONTROL=1 lists no newcomer.
"""

import time

from launcher import require, wait_for
from scene import CONTROL, main

MACHINES = """127.0.1.1 gateway poster resolver executor referee
127.0.2.[1-3] sequencer ledger archive
"""


def scenario(venue):
    venue.deploy(MACHINES, "--store", f"file://{venue.work}/store", "--slot-ms", 500, "--base-port", 26000)
    venue.fund()
    voters, leader = venue.named("sequencer"), venue.leader()
    first, second = [it for it in voters if it != leader]
    more = "" if CONTROL else "127.0.3.[1-2] sequencer\n"
    require(venue.try_init(MACHINES + more).returncode == 0, "init failed")
    time.sleep(3)
    venue.kill(first)
    wait_for("it to be excused", lambda: all(venue.metric(it, "log_excused_voters") for it in (leader, second)))
    time.sleep(2)
    require(venue.serves_within(10), "the venue does not serve before the restart")
    venue.kill(second)
    venue.start(second)
    if not venue.serves_within(45):
        running = sum(map(venue.is_up, voters))
        return f"{running} of 3 voters run, and nothing is served 45 s after one restarted: {venue.health(second)[1]}"


main(scenario)
