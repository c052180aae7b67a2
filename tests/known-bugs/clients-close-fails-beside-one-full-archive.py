"""`submit --close` returns once the closing is in the store's backup (promise 86), also while one archive of three is
ill (14).

One archive's disk is nearly full. Trading, the backup, anchoring and revocations go on with the other two. But `submit
--close` waits out its whole timeout and fails, each time, with the false "the store's backup has yet to reach
transaction N". It tells the broker that a disaster could undo the closing, though that is final. The status's
`backed_up` is the *least* of the running archives' (crates/roles/gateway/src/cluster_view.rs), and `await_backup`
(crates/cli/src/commands/submit/target.rs) waits for it. Killing the ill archive cures it.

FAULT=store has that archive unable to reach the store instead. CONTROL=1 kills it, in place of either fault. It needs
root, for a tmpfs.
"""

import json
import os
import subprocess
import time

from launcher import require, wait_for
from scene import CASH, CONTROL, main, transfer

MACHINES = "127.0.1.1 gateway poster resolver executor referee\n127.0.2.[1-3] sequencer ledger archive\n"
ILL = "archive-1"


def scenario(venue):
    store = venue.work / "store"
    require(
        venue.try_init(MACHINES, "--store", f"file://{store}", "--slot-ms", 500, "--base-port", 26100).returncode == 0,
        "init",
    )
    (disk := venue.data(ILL)).mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "none", disk], check=True)
    try:
        (mount := venue.work / "mount").symlink_to(store)
        venue.edit_config(ILL, lambda text: text.replace(f"file://{store}", f"file://{mount}"))
        venue.start()
        venue.succeed("bootstrap", "--dir", venue.dir)
        venue.wait_healthy()
        venue.fund()
        if CONTROL:
            venue.kill(ILL)
        elif os.environ.get("FAULT") == "store":
            mount.unlink()
        else:
            with open(disk / "ballast", "wb") as ballast:
                os.posix_fallocate(
                    ballast.fileno(), 0, os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize - (6 << 20)
                )
        time.sleep(3)
        (file := venue.work / "payments.jsonl").write_text(json.dumps({**transfer(10, 11, CASH, 1), "by": 1}) + "\n")
        venue.client("submit", file, "--stream", "payments", "--as", 1)
        began = time.monotonic()
        done = venue.run("submit", "--close", "payments", "--as", 1, "--cluster", venue.dir / "cluster.json")
        took, last = time.monotonic() - began, int(venue.get("/v1/status")["executed"])
        wait_for("the closing to be final", lambda: int(venue.get("/v1/status")["final"]) >= last)
        require(venue.metric("archive-0", "backup_seq") >= last, "the backup lacks the closing")
        if done.returncode:
            return (
                f"the closing, {last}, is in the backup and final, but --close failed after "
                f"{took:.0f} s: {done.stdout}{done.stderr}"
            )
    finally:
        venue.stop()
        subprocess.run(["umount", "--lazy", disk])


main(scenario)
