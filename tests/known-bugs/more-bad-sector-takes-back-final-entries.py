"""One bad sector in a ledger's log takes back final entries of the base ledger, with no operator and no warning.

One ledger hangs, and the other two go on. Then the power fails, and the leader's disk is lost. The other has one
sector of zeros early in its last file, and all later entries intact. It cuts its log there without a word, and
still counts as whole. So with an empty folder in the leader's place, the ledgers start by themselves from the log
of the one that hung. The damaged one keeps its checkpoint of the lost chain, so from then on the replicas have two
chains, and all are healthy.

Promises 58, 6 and 49. A correct system keeps every final entry, or waits for an operator. CONTROL=1 leaves the
sector alone.
"""

import os
import signal
import time
from pathlib import Path

from more_scenes import CONTROL, NO_REWRITES, call, finalized, main, need, within


def trade(venue, count):
    for _ in range(count):
        venue.pay()
        time.sleep(0.1)
    venue.settle("final")


def scenario(venue):
    venue.begin(NO_REWRITES)
    trade(venue, 30)
    damaged, early, lost = sorted(venue.named("ledger"), key=lambda name: venue.metric(name, "leader"))
    os.kill(venue.pids[early], signal.SIGSTOP)
    trade(venue, 50)
    last = call(venue.nodes[lost]["url"], "/v1/head")[1]["head"]["finalized"]
    venue.stop()

    venue.empty(lost)
    path, early_path = (max(Path(venue.nodes[name]["data_dir"]).rglob("log-*")) for name in (damaged, early))
    need(
        path.name == early_path.name and len(early_path.read_bytes().rstrip(b"\0")) > 2048,
        "an election began another file",
    )
    if not CONTROL:
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes(512), 1024)
    venue.start(*venue.named("ledger"))

    def answers():
        return within(15, lambda: call(venue.nodes[early]["url"], "/v1/head")[0] == 200)

    if not answers():
        need(not CONTROL, "the ledgers did not start")
        # If the damaged one leads, it answers nothing, as its checkpoint is beyond its log.
        venue.kill(damaged)
        if not answers():
            return []
    height = finalized(venue)["height"]
    health = {name: venue.health(name)[0] for name in venue.named("ledger")}
    return (
        [f"the final height fell from {last['height']} to {height}, and /health says {health}"]
        if height < last["height"]
        else []
    )


main(scenario)
