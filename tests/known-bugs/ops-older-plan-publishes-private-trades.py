"""A recovery from the backed-up `plan.json` keeps a private venue private, or says that the plan is too old.

Promise 63; docs/operators/mirrors.md (`never`) and security.md ("To keep trades private"). The plan is backed up when
the manual says so, at the founding. The venue later goes to `--mirrors 3 --publish never`, whose steps ask for no new
backup. Then the operator's machine is lost with the sequencers' and archives' disks. CONTROL=1 has backed the plan up
again. BUSY=1 has the disaster strike while the venue trades: `recover` then says that the signing key is stolen, and to
disown true batches.
"""

import json
import os
import random
import shutil
import signal
import time

from hosts import main, small_list
from launcher import require
from scene import CASH, CONTROL, transfer


def ledger_bytes_for_trades(venue):
    """What the public ledger gains from 8,000 transfers, whose amounts alone are 30,000 random bytes."""

    def size():
        venue.wait_settled()
        return json.loads(venue.audit("--json", "--bodies", f"file://{venue.store}").stdout)["bytes"]

    before = size()
    for _ in range(4):
        venue.must(1, [transfer(10, 11, CASH, random.randrange(1, 1 << 30)) for _ in range(2000)])
    return size() - before


def scenario(venue):
    venue.begin_alone(slot_ms=1000)
    venue.fund()
    plan = (venue.dir / "plan.json").read_bytes()
    require(venue.try_init(small_list(), "--mirrors", 3, "--publish", "never").returncode == 0, "init failed")
    venue.kill(*list(venue.pids), how=signal.SIGTERM)
    venue.run_alone(*venue.nodes)
    venue.wait_healthy()
    plan = (venue.dir / "plan.json").read_bytes() if CONTROL else plan
    before = ledger_bytes_for_trades(venue)
    venue.pay_for(4) if os.environ.get("BUSY") else time.sleep(2)

    venue.lose_disks()
    shutil.rmtree(venue.dir)
    venue.dir.mkdir()
    (venue.dir / "plan.json").write_bytes(plan)
    status, report, error = venue.recover("--confirm")
    if status:
        return "stolen" in error and f"no key was stolen, and recover says: {error.strip()}"
    venue.start_recovered()
    venue.wait_healthy()
    after, mode = ledger_bytes_for_trades(venue), venue.get("/v1/status").get("publish")
    print("ledger bytes before:", before, "after:", after, "publish:", mode, "warnings:", report.get("warnings"), error)
    if after > 20_000:
        return (
            f"recover gave no warning, and the venue has publish={mode}: 8,000 transfers put "
            f"{after} bytes on the ledger, not {before}"
        )


main(scenario)
