"""Sequencers that are listed, and have not been started, cost the venue its spare.

Two are added to the list of three, and the files are copied out. Before they start, one of the three dies. The log
still has three voters and a leader, but nothing is sequenced, since the clocks need a majority of the five that are
listed.

Promises 257 ("one that never starts costs no spare"), 13 and 14. A correct system serves on two of its three
voters. CONTROL=1 leaves the list as it is.
"""

import time

from log_scenes import machines, main, need


def scenario(venue, is_control):
    venue.begin(machines())
    venue.init(machines(sequencers=range(1, 4 if is_control else 6)))
    time.sleep(3)
    need(venue.serves_within(10), "no service after `init`")
    need(venue.metric("sequencer-0", "log_voters") == 3, "the log does not have three voters")
    venue.kill(["sequencer-2"])
    time.sleep(4)
    if not venue.serves_within(30):
        print("leader:", venue.leader(), venue.health(venue.leader()))
        resume = venue.run("resume", "--dir", venue.dir, "--confirm")
        print("resume:", (resume.stdout + resume.stderr).splitlines()[-1], "Serves then:", venue.serves_within(5))
        return f"no service for 30 s with two of three voters up: {venue.last}"


main(scenario)
