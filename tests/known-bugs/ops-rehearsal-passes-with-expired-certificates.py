"""With expired certificates a rehearsal passes, and `recover --confirm` fails only after it has taken the store and
the ledger.

Promise 63, and rehearsing.md. It says "run it again", which fails alike until `rotate --certificates`. The
certificates last a day, and the commands' clock is two days on. CONTROL=1 has them last three days.
"""

import os

from log import DAY, main
from log_scenes import need


def scenario(venue):
    venue.up("--tls", "--executors", 2, "--slot-ms", 300)
    venue.stop()
    days = 3 if os.environ.get("CONTROL") == "1" else 1
    need(venue.run("rotate", "--dir", venue.dir, "--certificates", "--days", days).returncode == 0, "rotate failed")
    venue.set_clocks(["command"], 2 * DAY)
    rehearsal = venue.run("recover", "--dir", venue.dir)
    if "expired" in rehearsal.stdout + rehearsal.stderr:
        return None
    need(rehearsal.returncode == 0, rehearsal.stderr)
    done = venue.run("recover", "--dir", venue.dir, "--confirm", "--folders", "current")
    need(done.returncode == 0 or "expired" in done.stderr, done.stderr)
    return done.returncode and f"the rehearsal passed, and then: {done.stderr[-300:]}"


main(scenario)
