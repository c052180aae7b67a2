#!/usr/bin/env python3
"""Trades that were made under `--publish never` stay off the ledger, or `recover` warns first.

The venue has since gone to `--publish always`, which publishes only what follows. It then loses its base ledger,
and is recovered with the newest plan. CONTROL=1 keeps the ledger.
"""

import json
import random
import signal

from hosts import Hosts, main, small_list
from launcher import require
from scene import CASH, CONTROL, transfer


def ledger_bytes(venue):
    venue.wait_healthy()
    venue.wait_settled()
    return json.loads(venue.audit("--json", "--bodies", f"file://{venue.store}").stdout)["bytes"]


def scenario(venue: Hosts):
    venue.begin_alone(None, "--mirrors", 3, "--publish", "never")
    venue.fund()
    # The amounts alone are 30,000 random bytes.
    for _ in range(4):
        venue.must(1, [transfer(10, 11, CASH, random.randrange(1, 1 << 30)) for _ in range(2000)])
    venue.wait_settled()
    require(venue.try_init(small_list(), "--publish", "always").returncode == 0, "init failed")
    venue.kill(*venue.pids, how=signal.SIGTERM)
    venue.run_alone(*venue.nodes)
    require(venue.serves_within(60), "it does not trade")
    before = ledger_bytes(venue)
    require(before < 15_000, f"the trades are public already: {before}")

    lost = [] if CONTROL else ["ledger"]
    venue.lose_disks(*lost)
    status, report, error = venue.recover("--confirm", *["--new-ledger"] * len(lost))
    if "publish" in f"{error}{report.get('warnings')}":
        return None
    require(status == 0, error)
    venue.start_recovered(*lost)
    if (after := ledger_bytes(venue)) > 25_000:
        return f"recover gave no warning, and the new ledger has {after} bytes, where the old one had {before}"
    return None


main(scenario)
