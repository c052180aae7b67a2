"""`machine` logs `every node has restarted` only if every node has.

A host goes over from one service for each node to `machine`, and the archive's own service is left running. The archive
that `machine` starts dies each time, as its folder is taken. But `machine` asks only the port, where the other process
answers. So `/readyz` is 200, and SIGHUP reports a restart that never happened, and a new setting or store is not in
use. CONTROL=1 stops that service too.
"""

import signal

from hosts import HOSTS, main
from launcher import within
from scene import CONTROL


def scenario(venue):
    venue.begin_alone()
    host = HOSTS[0]
    venue.kill(*(it for it in venue.nodes if venue.host_of(it) == host and (CONTROL or it != "archive-0")))
    venue.copy_out()
    venue.boot(host)
    if not within(30, lambda: venue.readyz(host)[0] == 200):
        return None
    venue.machines[host].send_signal(signal.SIGHUP)
    if within(60, lambda: "every node has restarted" in venue.logs()) and venue.is_up("archive-0"):
        deaths = sum("a node has ended" in line for line in venue.logs().splitlines())
        return (
            f"/readyz is {venue.readyz(host)[0]} and every node has restarted, but its "
            f"archive-0 died {deaths} times, and the old one runs"
        )


main(scenario)
