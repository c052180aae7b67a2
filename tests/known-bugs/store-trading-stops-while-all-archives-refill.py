"""Archives that lose their disks, even all of them, refill from the store while trading goes on.

An emptied archive can take no new block until it has refilled, and a resolver stops executing once it holds 256 MiB of
them (`FULL_BYTES`). A national book takes 30 to 70 s to refill, and 200,000 a second fill that buffer in 10 s. Here the
store takes 10 s to open a piece of the backup, and memos make the blocks large. Needs `cc`.

Against promise 59. CONTROL=1 empties only two of the three.
"""

import os
import shutil
import subprocess
import time

from launcher import code_of, require, wait_for
from scene import CASH, CONTROL, main, transfer

MACHINES = "127.0.1.[1-3] sequencer archive ledger\n127.0.1.[1-2] executor resolver\n127.0.1.1 gateway poster\n"
LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/fcntl.h>
#include <string.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    if (strstr(path, "/store/backup/") && !(flags & (O_WRONLY | O_RDWR | O_DIRECTORY))) sleep(10);
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""
SENT_BYTES = 320 << 20


def scenario(venue):
    library = venue.work / "slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=LIBRARY, text=True, check=True)
    venue.deploy(MACHINES, "--store", f"file://{venue.work}/store", "--slot-ms", 1000)
    venue.fund()
    memo = "".join(chr(0x20000 + it) for it in os.urandom(140))
    txs = [transfer(10, 11, CASH, 1) | {"memo": memo}] * 1000
    # This is more than the resolvers keep, and enough for the log to be pruned.
    for _ in range(200):
        venue.must(1, txs)
    wait_for("the log to be pruned", lambda: venue.metric("sequencer-0", "log_pruned_index"), 120)
    wait_for("the backup", lambda: (it := venue.get("/v1/status"))["backed_up"] == it["executed"])

    emptied = venue.named("archive")[: 2 if CONTROL else 3]
    venue.kill(*emptied)
    for name in emptied:
        shutil.rmtree(venue.data(name))
        venue.environments[name] = {"LD_PRELOAD": str(library)}
    venue.start(*emptied)

    began = time.monotonic()
    for sent in range(0, SENT_BYTES, 560 * len(txs)):
        answer = venue.ask("/v1/transactions", 1, {"txs": txs}, seconds=6)
        if answer[0] != 200:
            log = venue.log_file("resolver-0").read_text()
            require("executing no more" in log, f"a payment failed for another reason: {answer}")
            reason = venue.health(emptied[0])[1]
            return (
                f"after {time.monotonic() - began:.0f} s and {sent >> 20} MiB, payments get {code_of(answer)}. {reason}"
            )
    print(f"all were confirmed in {time.monotonic() - began:.0f} s")
    log = venue.log_file(emptied[0]).read_text()
    require("refilling from the store" in log or CONTROL, "no archive had to refill")
    require("refilled from the store" not in log or CONTROL, "the refill ended before the load did")


main(scenario)
