"""`published` does not go back across an upgrade, unless the ledger rewrites an entry.

Promises 262 and 49. KEELHAUL_0_5 names the program of 0.5, and without it this exits with 2. It is stopped while the
ledger's newest entries are published but not yet final, and the ledger makes no rewrite. The new release's gateways
then show `published` as low as `final`, until the archives have compared those entries. CONTROL=1 runs the new release
before the stop too.
"""

import os
import signal
import threading
import time

from hosts import HOSTS, main
from launcher import call, require, wait_for
from scene import CASH, CONTROL, transfer


def scenario(venue):
    new = venue.program
    venue.program = new if CONTROL else require(os.environ.get("KEELHAUL_0_5"), "KEELHAUL_0_5 is not set")
    roles = "gateway*2 sequencer*3 executor*2 archive*3 ledger*3 resolver poster referee"
    venue.begin_alone(f"{HOSTS[0]} {roles}\n", "--set=ledger.rewrite_one_in=0", slot_ms=4000)
    venue.fund()

    def has_room_to_fall():
        venue.submit(1, [transfer(10, 11, CASH, 1 + n * n % 9973) for n in range(2000)])
        status = venue.get("/v1/status")
        return 0 < int(status.get("final", 0)) < int(status.get("published", 0)) and status

    before = wait_for("published to pass final", has_room_to_fall, period=0.1)
    venue.kill(*venue.named("gateway"), how=signal.SIGTERM)
    venue.kill(*venue.nodes, how=signal.SIGTERM)
    venue.program = new
    venue.succeed("init", venue.work / "machines.txt", "--dir", venue.dir)

    seen, end = [], time.monotonic() + 20

    def watch(url):
        while time.monotonic() < end:
            status, body = call(url, "/v1/status", venue.keys["0"])
            if status == 200 and "published" in body:
                seen.append((int(body["published"]), int(body["final"]), time.monotonic()))
            time.sleep(0.005)

    watchers = [threading.Thread(target=watch, args=(url,)) for url in venue.gateways]
    [it.start() for it in watchers]
    venue.run_alone(*venue.nodes)
    [it.join() for it in watchers]
    require(seen, "no gateway gave the stages")
    if low := [it for it in seen if it[0] < int(before["published"])]:
        return (
            f"`published` was {before['published']} and `final` {before['final']}. "
            f"After the upgrade {len(low)} answers over "
            f"{low[-1][2] - low[0][2]:.2f} s gave less, down to {min(low)[:2]}"
        )


main(scenario)
