"""A resolver answers `/health` with 200 only if it has executed what was committed 4 s ago.

One that wakes from a pause finds the sequencers' old statuses in its sockets. `CatchUp::hear` dates each by when it is
read, so the resolver soon reaches such a head, and is healthy for 4 s, however far behind it is. An operator or
`machine` may then restart the other resolver.

Against promise 57 and docs/operators/monitoring.md. CONTROL=1 kills and restarts it, in place of the pause.
"""

import signal
import time

from scene import CASH, CONTROL, main, transfer

MACHINES = "127.0.1.[1-3] sequencer archive ledger\n127.0.1.[1-2] executor resolver\n127.0.1.1 gateway poster\n"
AWAY_SECONDS, LAG_SECONDS = 30, 4


def scenario(venue):
    # On a large book the archives send blocks, and not a checkpoint. The grace makes them do so on this one too.
    venue.deploy(MACHINES, "--store", f"file://{venue.work}/store", "--set", "archive.checkpoint_grace_ms=600000")
    venue.fund()
    venue.kill("resolver-1") if CONTROL else venue.signal("resolver-1", signal.SIGSTOP)
    end = time.monotonic() + AWAY_SECONDS
    while time.monotonic() < end:
        venue.must(1, [transfer(10, 11, CASH, 1)] * 4000)
    acknowledged = int(venue.get("/v1/status")["executed"])
    time.sleep(LAG_SECONDS + 2)
    venue.start("resolver-1") if CONTROL else venue.signal("resolver-1", signal.SIGCONT)

    woke, lacking = time.monotonic(), []
    while time.monotonic() < woke + 60:
        is_healthy = venue.health("resolver-1")[0] == 200
        # It is asked second, so it is no less than at the time of that answer.
        executed = int(venue.metric("resolver-1", "executed_seq"))
        if is_healthy and executed >= acknowledged:
            break
        if is_healthy:
            lacking.append((round(time.monotonic() - woke, 2), acknowledged - executed))
        time.sleep(0.05)
    print(f"{acknowledged} were acknowledged. Seconds since it woke, and what it lacked while healthy: {lacking}")
    # The first answers can be of a report from before the pause.
    if late := [it for it in lacking if it[0] > 0.6]:
        return f"{late[0][0]} s after it woke, it was healthy and lacked {late[0][1]} transactions"


main(scenario)
