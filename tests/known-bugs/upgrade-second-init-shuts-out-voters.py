"""In a venue from 0.4 that is not yet activated, a second `init` shuts out sequencers that still vote.

The first `init` takes two of five off the list, and says that none leaves before `activate 2`. The next, for a mere
setting, drops them from every file. The three that are listed say 200 at /health, yet one restart stops trading until
somebody runs `resume`. Promises 57, 69 and 13.

A correct system refuses the shorter list, or keeps the two in the files until they have left, or is not healthy.
"""

import time

from upgrade_scenes import CONTROL, MACHINES, main, need, within


def scenario(venue):
    venue.program = venue.old
    venue.begin(MACHINES + "[4-5] sequencer\n")
    venue.roll(venue.new)
    venue.try_init(MACHINES)
    venue.copy_out(*venue.running)
    time.sleep(5)
    if not CONTROL:
        venue.try_init(MACHINES, "--set", "resolver.cross_check=false")
        venue.copy_out()
    time.sleep(6)
    if not within(10, lambda: all(venue.health(name)[0] == 200 for name in venue.named("sequencer"))):
        return None
    need(venue.pay()[0] == 200, "the venue does not serve before the restart")
    venue.kill("sequencer-1")
    time.sleep(1)
    venue.start("sequencer-1")
    status, answer = venue.pay(seconds=30)
    return status != 200 and f"all were healthy, and 30 s after one sequencer's restart a payment gets {answer}"


main(scenario)
