#!/usr/bin/env python3
"""Archives that lose their disks refill by themselves. These had pruned the codec's segment, as their disks were tight.

The backup learns of that only at its next check, so they download what they had pruned, and fill their disks for good.
CONTROL=1 sends too little for any pruning.
"""

import json
import shutil
import subprocess

from launcher import new_id, require, within
from scene import CASH, CONTROL, main, op, transfer

MACHINES = "127.0.0.1 gateway poster sequencer resolver executor executor archive ledger\n127.0.0.2 archive poster\n"
LONG = [{**transfer(10, 11, CASH, 1), "memo": "\U0001f600" * 140}] * 4000


def scenario(venue):
    done = venue.try_init(MACHINES, "--store", f"file://{venue.work}/store", "--slot-ms", 500)
    require(done.returncode == 0, done.stderr)
    disks = [venue.data(name) for name in venue.named("archive")]
    for disk in disks:
        disk.mkdir(parents=True, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "none", disk], check=True)
    try:
        venue.start()
        venue.succeed("bootstrap", "--dir", venue.dir)
        venue.wait_healthy()
        venue.must(0, [op("set_feature_level", level=4)])
        venue.fund()
        for _ in range(20 if CONTROL else 150):
            body = json.dumps({"id": new_id(), "txs": LONG}, ensure_ascii=False).encode()
            require(venue.ask("/v1/transactions", 1, body, seconds=60)[0] == 200, "a request was refused")
        require(within(60, lambda: (it := venue.get("/v1/status")).get("final") == it["executed"]), "nothing settles")
        emptied = venue.named("archive", "poster", "resolver")
        venue.kill(*emptied)
        for file in [file for disk in disks for file in disk.iterdir()]:
            shutil.rmtree(file) if file.is_dir() else file.unlink()
        venue.start(*emptied)
        if not venue.serves_within(40):
            return "nothing was served for 40 s after the archives began to refill"
    finally:
        venue.stop()
        [subprocess.run(["umount", "-l", disk]) for disk in disks]


main(scenario)
