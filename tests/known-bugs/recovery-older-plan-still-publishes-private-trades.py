#!/usr/bin/env python3
"""A `plan.json` from before `--publish never` does not make the venue publish, unless it is given `--publish`.

The operator's folder is put back from an older backup, and then used for one step. WAY=rotate, the default, renews
the certificates. WAY=move moves to an empty store, while the old one can be read. WAY=away runs `init` while the
store is unmounted, and WAY=lost after it has lost `plan/`. CONTROL=1 has the newest plan.
"""

import json
import os
import random
import signal

from hosts import Hosts, main, small_list
from launcher import require
from scene import CASH, CONTROL, transfer

WAY = os.environ.get("WAY", "rotate")


def restart(venue):
    venue.kill(*venue.pids, how=signal.SIGTERM)
    venue.run_alone(*venue.nodes)
    venue.wait_healthy()


def ledger_bytes_for_trades(venue):
    """What the public ledger gains from 8,000 transfers, whose amounts alone are 30,000 random bytes."""

    def size():
        venue.wait_settled()
        return json.loads(venue.audit("--json", "--bodies", f"file://{venue.store}").stdout)["bytes"]

    before = size()
    for _ in range(4):
        venue.must(1, [transfer(10, 11, CASH, random.randrange(1, 1 << 30)) for _ in range(2000)])
    return size() - before


def step(venue):
    if WAY == "rotate":
        return venue.run("rotate", "--certificates", "--dir", venue.dir)
    if WAY == "move":
        venue.kill(*venue.named("archive"), how=signal.SIGTERM)
        venue.store = venue.work / "empty-store"
        return venue.try_init(small_list(), "--store", f"file://{venue.store}", "--move-store")
    if WAY == "lost":
        (venue.store / "plan/publish").unlink()
        venue.pay_for(15)
        return venue.try_init(small_list())
    venue.store.rename(venue.work / "away")
    done = venue.try_init(small_list())
    (venue.work / "away").rename(venue.store)
    return done


def scenario(venue: Hosts):
    venue.begin_alone(None, "--mirrors", 3, slot_ms=1000)
    venue.fund()
    older = (venue.dir / "plan.json").read_bytes()
    require(venue.try_init(small_list(), "--publish", "never").returncode == 0, "init failed")
    restart(venue)
    before = ledger_bytes_for_trades(venue)
    require(before < 10_000, f"the venue is not private: {before}")
    if not CONTROL:
        (venue.dir / "plan.json").write_bytes(older)
    done = step(venue)
    if done.returncode or "publish" in done.stderr:
        require(not CONTROL, done.stderr)
        return None
    restart(venue)
    after = ledger_bytes_for_trades(venue)
    if after > 20_000:
        return f"{WAY} said {done.stderr!r}, and 8,000 transfers put {after} bytes on the ledger, not {before}"
    return None


main(scenario)
