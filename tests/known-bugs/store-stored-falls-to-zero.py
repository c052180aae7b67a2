"""The status's `stored` is the last transaction in the store's tables, and does not fall while those are whole.

When the archives restart together, a gateway that ran on says `"stored": "0"`, without `store_unknown`. An archive
reports 0 until it has read the index and holds the last stored transaction itself (`Historian::stored`). The gateway
takes it as informed once it has seen the backup (`informed` in crates/roles/gateway/src/cluster_view.rs). After a plain
restart that lasts a moment, so every second restart here is on empty disks, where it lasts for the whole refill.

Promises 49 and 66 (docs/reference/api.md: a gateway says what it does not know). CONTROL=1 leaves one archive running.
"""

import shutil
import threading

from launcher import wait_for
from scene import CASH, CONTROL, main, transfer


def trade(venue):
    """Gives the archives something to read as they start."""
    for amount in range(40):
        venue.must(1, [transfer(10, 11, CASH, 1 + amount * it) for it in range(2000)])


def scenario(venue):
    venue.launch("--slot-ms", 500)
    venue.fund()
    trade(venue)
    stored = wait_for("storing", lambda: int(venue.get("/v1/status")["stored"]))
    falls, over = [], threading.Event()

    def watch():
        while not over.wait(0.005) and not falls:
            code, status = venue.once("/v1/status")
            if code == 200 and not status.get("store_unknown") and int(status["stored"]) < stored:
                falls.append(status["stored"])

    for _ in range(4):
        threading.Thread(target=watch, daemon=True).start()
    archives = venue.named("archive")[1 if CONTROL else 0 :]
    for disks in ["whole", "empty"] * (3 if CONTROL else 10):
        trade(venue)
        venue.kill(*archives)
        for name in archives if disks == "empty" else []:
            shutil.rmtree(venue.data(name))
        venue.start(*archives)
        venue.wait_healthy(*archives)
        if falls:
            return (
                f"after a restart on {disks} disks, `stored` fell from {stored} to {falls[0]}, without `store_unknown`"
            )
    over.set()


main(scenario)
