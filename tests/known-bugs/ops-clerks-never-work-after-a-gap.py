"""The clerks never work in a venue from 0.4 whose recovery took transactions from the base ledger.

Promises 110 and 229. Such a gap closes every stream of the venue's whose name does not begin with `after-N-`, and
the clerks' name is fixed. A coupon is declared, and no holder is paid. CONTROL=1 recovers with a whole store. Needs
KEELHAUL_0_4.
"""

import os
import shutil
import time

from ops_scenes import SMALL, add_bond, call, client, coupons, do, finish_recovery, holds_within, main, need, wait_for


def scenario(venue, control):
    new, venue.program = venue.program, os.environ["KEELHAUL_0_4"]
    venue.begin(SMALL.replace(" clerk", ""), "--slot-ms", 300)
    time.sleep(2)
    os.system(f"cp -a {venue.work}/store {venue.work}/old")
    need(venue.serves_within(10), "no payment")
    last = int(venue.last[1]["results"][0]["seq"])
    wait_for("finality", lambda: int(venue.ask("/v1/status")["final"]) >= last)
    venue.kill(list(venue.pids))
    if not control:
        shutil.rmtree(venue.work / "store")
        shutil.move(venue.work / "old", venue.work / "store")

    venue.program = new
    made_by = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 11))
    venue.start(venue.named("ledger"))
    venue.wait_healthy()
    do(venue, "recover", "--dir", venue.dir, "--confirm", "--ids-made-by", made_by, "--accept-unsigned-through", last)
    finish_recovery(venue)
    add_bond(venue)
    venue.init(SMALL)
    venue.start(venue.named("clerk"))
    done = client(venue, "open-day", "2027-03-08", "--confirm", "--stream", f"after-{last}")
    need(done.returncode == 0, f"open-day failed: {done.stderr}")
    if holds_within(20, lambda: coupons(venue) == 1):
        return None
    stream = call(venue.gateways[0], "/v1/streams/keelhaul-clerks", venue.keys["0"])
    return f"the declared coupon is unpaid after 20 s. The clerk: {venue.health('clerk-0')}. Its stream: {stream}"


main(scenario)
