#!/usr/bin/env python3
"""`recover --new-ledger` works after a resize, whether the ledgers run on empty folders or not.

A venue with five ledgers loses every machine, and the new list has three (steps 1 and 3 of "The base ledger is lost").
All three run on empty folders. `recover` waits 30 s for the two that are lost and off the list, and then says to run
every ledger. It works once the three are stopped. With CONTROL=1 they are never started.
"""

import shutil
import time

from hosts import main, small_list
from launcher import require
from scene import CONTROL


def scenario(venue):
    venue.begin_alone(small_list() + "".join(f"127.0.0.{n} listen=127.0.0.{n} ledger\n" for n in (14, 15)))
    venue.fund()
    venue.wait_settled()
    venue.kill(*list(venue.pids))
    [shutil.rmtree(it) for it in venue.work.glob("host-*/data")]
    require(venue.try_init(small_list()).returncode == 0, "init failed")
    if not CONTROL:
        venue.run_alone(*venue.named("ledger"))
        time.sleep(2)
    code, _, said = venue.recover("--confirm", "--new-ledger")
    if code:
        venue.kill(*list(venue.pids))
        again = venue.recover("--confirm", "--new-ledger")[0]
        return f"recover says {said.strip()!r}. With the ledgers stopped it exits with {again}"


main(scenario)
