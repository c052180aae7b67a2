"""One executor may fail: its shard has a second copy, so roots and proofs go on.

Archives hash a shard that has only one vote, but keep 1.5 GiB of it at most (`RootChecker::load`). They load the rest
anew for each run of batches. So for as long as a copy of a larger shard is down and the venue trades, roots stand for
many seconds at a time, and proofs get `unavailable`. This needs about 16 GB of memory.

Against failures.md (executor). CONTROL=1 kills no executor.
"""

import os
import time

from ops import main, need, new_id, wait_for

MACHINES = "[1-3] sequencer archive ledger\n[1-2] executor\n1 gateway resolver poster\n"
BOOK = ["--workload", "national", "--accounts", 20_000_000, "--brokers", 200, "--rate", 500, "--seconds", 1]


def scenario(venue):
    def prove():
        request = {"id": new_id(), "txs": [{"op": "set_frozen", "account": 0, "frozen": False}]}
        need(venue.ask("/v1/transactions", 0, request)[0] == 200, "a transaction failed")
        time.sleep(0.5)
        return venue.once("/v1/proof?account=0&asset=1", 0)[0]

    venue.init(MACHINES, "--tls", "--store", venue.store)
    venue.copy_out()
    venue.start()
    venue.must("bootstrap", "--dir", venue.dir)
    venue.wait_healthy()
    quiet = ["--reads", 0, "--feeds", 0, "--statements", 0, "--list-assets", "false"]
    done = venue.run("bench", "--cluster", venue.dir / "cluster.json", *BOOK, *quiet, timeout=600)
    need(done.returncode == 0, done.stderr)
    wait_for("a proof", lambda: prove() == 200, 120)
    if os.environ.get("CONTROL") != "1":
        venue.kill("executor-0")
    end, answers = time.monotonic() + 60, []
    while time.monotonic() < end:
        answers.append(prove())
    print(answers, "loads:", venue.log("archive-0").count("loading state"))
    return [f"the last proofs got {answers[-6:]}"] if answers[-6:].count(200) < 4 else []


main(scenario)
