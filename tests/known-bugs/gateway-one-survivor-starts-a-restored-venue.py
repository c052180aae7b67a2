"""A restored venue can still fork while the base ledger is away, if one gateway runs on through a quick restart.

The disks and the store go back by 20 payments that are final on the ledger. The gateway that ran on reports ready for
a moment more. That counts for 5 s, even once it objects, and a restarted gateway decides 5 s after its start. So it
takes this for a warm start, and gives out final numbers again. It is a race, which this tries for a minute.

Promises 58 and 1. A correct system refuses. CONTROL=1 restarts both gateways.
"""

import random
import shutil
import signal
import time

from log_scenes import holds_within, machines, main, new_id, wait_for


def scenario(venue, is_control):
    def switch(away, back):
        for folder in folders:
            folder.rename(venue.work / f"{away}-{folder.name}")
            (venue.work / f"{back}-{folder.name}").rename(folder)

    deadline = time.monotonic() + 65
    venue.begin(machines().replace("gateway", "gateway*2"), "--slot-ms=1000")
    venue.stop()
    folders = [venue.work / "store", *map(venue.data, venue.named("sequencer", "archive"))]
    for folder in folders:
        shutil.copytree(folder, venue.work / f"copy-{folder.name}")
    venue.start(venue.nodes)
    venue.wait_healthy()
    last = max(int(venue.pay(new_id(), 7)[1]["results"][0]["seq"]) for _ in range(20))
    rest = [name for name in venue.nodes if is_control or name != "gateway-0"]
    while time.monotonic() < deadline:
        venue.wait_healthy()
        wait_for("finality", lambda: int(venue.ask("/v1/status")["final"]) >= last, 30)
        time.sleep(0.5 + random.random() / 2)
        venue.signal(rest, signal.SIGKILL)
        for child in venue.children:
            if child.pid in map(venue.pids.get, rest):
                child.wait()
        switch("true", "copy")
        venue.start([name for name in rest if name not in venue.named("ledger")])
        if holds_within(6.5, lambda: venue.pay(new_id(), gateway=1)[0] == 200):
            print("gateway-0:", venue.health("gateway-0"))
            return f"{last} is final on the ledger, but gateway-1 gives {venue.pay(new_id(), gateway=1)}"
        venue.stop()
        switch("copy", "true")
        venue.start(venue.nodes)


main(scenario)
