"""With `--publish never`, one archive that cannot reach enough mirrors stops settlement, though the other two have
certificates.

One mirror is down, and the link from archive-0 to a second one is cut. The other archives' messages take 5 ms, as
from another site. Archive-0 offers its entry, which has only headers, at the same moment as they offer theirs, and
so takes every slot. While trading goes on `final` stands still, and in the end brokers get `settlement_backlog`.
Every node that runs is healthy.

Promises 14, 22 and 251. A correct system goes on settling, since two archives and two mirrors are in touch.
"""

import time

from settle_scenes import CONTROL, NO_REWRITES, TRANSFER, Venue, main, set_faults, with_mirrors

SLOTS = 40


def check(program, folder):
    venue = Venue(program, folder / "venue").up(1000, NO_REWRITES, shape=with_mirrors("never"))
    venue.fund(10**9)
    venue.wait_final()
    venue.kill("mirror-2")
    for name in ("archive-1", "archive-2"):
        set_faults(venue, name, "delay_ms = 5")
    if not CONTROL:
        set_faults(venue, "archive-0", 'cuts = [{from = "archive-0", to = "mirror-1"}]')
    time.sleep(4)
    began = moved_at = time.monotonic()
    final, longest = venue.stage("final"), 0
    while (now := time.monotonic()) < began + SLOTS:
        venue.submit(TRANSFER)
        if (latest := venue.stage("final")) > final:
            final, moved_at = latest, now
        longest = max(longest, now - moved_at)
        time.sleep(0.1)
    if longest > 12:
        status = venue.status()
        unhealthy = [node["name"] for node in status["nodes"] if not node.get("ready")]
        return (
            f"`final` stood still for {longest:.0f} slots, and is {final} "
            f"with {status['anchored']} anchored; unhealthy: {unhealthy}"
        )


main(check)
