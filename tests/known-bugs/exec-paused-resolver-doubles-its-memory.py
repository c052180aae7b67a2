"""A resolver that was paused or cut off catches up within the memory that sizing.md gives it.

That is 16 GiB for a book that takes 11.6, so 1.38 times. A resolver that has missed too many blocks loads a checkpoint,
and `Resolver::reload` keeps the old state until the new one is whole. So it needs twice the memory, and a machine of
the stated size kills it. This compares its peak with that of the other resolver, and needs about 5 GB.

Against promise 61 and docs/operators/sizing.md. CONTROL=1 pauses nothing.
"""

import os
import re
import signal
import time
from pathlib import Path

from launcher import require, wait_for
from scene import CASH, CONTROL, main, op, transfer

MACHINES = "127.0.1.[1-3] sequencer archive ledger\n127.0.1.[1-2] executor resolver\n127.0.1.1 gateway poster\n"
ACCOUNTS, RANGE, ASSETS = 10_000_000, 1000, 3
ALLOWED = 16 / 11.6


def peak_mib(venue, name):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{venue.pids[name]}/status").read_text())[1]) >> 10


def scenario(venue):
    venue.deploy(MACHINES, "--store", f"file://{venue.work}/store")
    venue.must(0, [op("list_asset", asset=CASH + it, symbol=f"C{it}", kind="cash") for it in range(ASSETS)])
    for start in range(10, ACCOUNTS, 50 * RANGE):
        ranges = [{"first": first, "count": RANGE} for first in range(start, start + 50 * RANGE, RANGE)]
        txs = [op("open_accounts", broker=1, **it) for it in ranges]
        venue.must(0, txs + [op("issue", asset=CASH + n, amount=10**9, **it) for it in ranges for n in range(ASSETS)])
    venue.wait_healthy(seconds=240)
    before = peak_mib(venue, "resolver-1")

    if not CONTROL:
        venue.signal("resolver-1", signal.SIGSTOP)
    # Memos make as many bytes of blocks, beside this book, as a minute of the burst does beside a national one.
    for _ in range(300):
        venue.must(1, [transfer(10, 11, CASH, 1) | {"memo": os.urandom(70).hex()} for _ in range(3000)])
    time.sleep(20)
    venue.signal("resolver-1", signal.SIGCONT)
    executed = venue.metric("resolver-0", "executed_seq")
    wait_for(
        "it to catch up",
        lambda: not venue.is_up("resolver-1") or venue.metric("resolver-1", "executed_seq") >= executed,
        240,
    )
    require(venue.is_up("resolver-1"), "the resolver ended")

    other, own = peak_mib(venue, "resolver-0"), peak_mib(venue, "resolver-1")
    loads = venue.log_file("resolver-1").read_text().count("loading the state afresh")
    print(f"peak MiB: {before} before, {own} after, and {other} in the other resolver; it loaded afresh {loads} times")
    if own > ALLOWED * other:
        return f"the resolver that was paused took {own / other:.2f} times the other's memory"


main(scenario)
