"""While the base ledger is away, restarts one at a time stop trading for good, though no sequencer ever stopped.

The archives, the poster and the only gateway restart in turn. The sequencers, resolvers and executors run on, so no
disk can have gone back. But only archives, posters and gateways remember a finding, and the gateway waits for one.

Promises 80, 60 and 69, and docs/operators/starting.md: "its nodes can restart one at a time". A correct system trades
on. CONTROL=1 leaves the poster running.
"""

import time

from log_scenes import machines, main, need


def scenario(venue, is_control):
    venue.begin(machines(), "--slot-ms=2000")
    venue.kill(venue.named("ledger"))
    for name in venue.named("archive") + ([] if is_control else venue.named("poster")):
        venue.restart([name])
        time.sleep(3)
        need(venue.serves_within(15), f"no service after {name} restarted")
    venue.restart(["gateway-0"])
    if not venue.serves_within(25):
        return f"25 s after the gateway's restart a payment gets {venue.last}"


main(scenario)
