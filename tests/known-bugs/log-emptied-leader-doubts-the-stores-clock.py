"""Beside a store whose clock is always 30 s off, a restart with one empty disk waits for an operator or an
election.

Each sequencer notes on its own disk how far off the store's clock is, and tells no peer. Only the leader may set
the time after a stop. If the emptied one is elected, as it is in the first site, it takes the offset for a jump of
the clocks.

Promises 55 and 56, and docs/operators/clocks.md, by which such a store costs nothing. A correct system serves again
by itself. CONTROL=1 leaves the disk alone. Needs `cc`.
"""

import shutil
import time

import log
from log_scenes import main, need

SITES = "127.0.1.1 site=east auto\n127.0.2.1 site=west auto\n127.0.3.1 site=far auto\n"


def scenario(venue, is_control):
    # This gives the nodes clocks that can be set. The store's is the kernel's.
    log.Venue.__init__(venue, venue.program, venue.work)
    # With these, a busy machine brings no election of its own, which would end the wait.
    venue.init(SITES, "--set=sequencer.election_ms=500", "--set=sequencer.patience_ms=500")
    venue.set_clocks(venue.nodes, 30)
    venue.begin(SITES)
    time.sleep(12)
    for turn in range(4):
        venue.stop()
        if turn and not is_control:
            shutil.rmtree(venue.data("sequencer-0"))
        venue.start(venue.nodes)
        if not venue.serves_within(30):
            need(turn, f"no service after a plain restart: {venue.last}")
            return f"no service 30 s after the restart: {venue.last}"
        venue.wait_healthy()


main(scenario)
