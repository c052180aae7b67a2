"""One executor may fail: its shard has a second copy, so roots and proofs go on.

Archives hash a shard that has only one vote, but keep 1.5 GiB of it at most (`RootChecker::load`). They load the rest
anew for each run of batches. So for as long as a copy of a larger shard is down and the venue trades, roots stand for
many seconds at a time, and proofs get `unavailable`. This needs about 16 GB of memory.

Against failures.md (executor). CONTROL=1 kills no executor.
"""

import time

from launcher import wait_for
from scene import CONTROL, main, op

MACHINES = "127.0.1.[1-3] sequencer archive ledger\n127.0.1.[1-2] executor\n127.0.1.1 gateway resolver poster\n"
BOOK = ["--workload", "national", "--accounts", 20_000_000, "--brokers", 200, "--rate", 500, "--seconds", 1]


def scenario(venue):
    def prove():
        venue.must(0, [op("set_frozen", account=0, frozen=False)])
        time.sleep(0.5)
        return venue.once("/v1/proof?account=0&asset=1", 0)[0]

    venue.deploy(MACHINES, "--tls", "--store", f"file://{venue.work}/store")
    venue.command_seconds = 600
    quiet = ["--reads", 0, "--feeds", 0, "--statements", 0, "--list-assets", "false"]
    venue.client("bench", *BOOK, *quiet)
    wait_for("a proof", lambda: prove() == 200, 120)
    if not CONTROL:
        venue.kill("executor-0")
    end, answers = time.monotonic() + 60, []
    while time.monotonic() < end:
        answers.append(prove())
    print(answers, "loads:", venue.log_file("archive-0").read_text().count("loading state"))
    if answers[-6:].count(200) < 4:
        return f"the last proofs got {answers[-6:]}"


main(scenario)
