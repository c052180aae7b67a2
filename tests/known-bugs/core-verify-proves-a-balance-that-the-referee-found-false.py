"""`prove` and `verify` say "Proven" of a false balance, with exit 0 and no remark, though the referee's upheld
verdict on that very batch stands on the ledger that they read.

One bit flips in a resolver's memory, which halts the venue. Promise 48. A correct `verify` fails, or at least names
the verdict. CONTROL=1 flips nothing.
"""

import json

from more_scenes import (
    CONTROL,
    NO_REWRITES,
    audit,
    main,
    must,
    need,
    on_cluster,
    on_ledger,
    transfer,
    wait_halted,
    with_bad_memory,
)

EXTRA = 7_340_031_911


def scenario(venue):
    venue.begin(NO_REWRITES, slot_ms=1000)
    flip, file = with_bad_memory(venue, 1_000_000_000 + EXTRA, 36), venue.work / "proof.json"
    must(venue, 0, {"op": "issue", "asset": 1, "first": 10, "amount": EXTRA})
    venue.settle("final")
    if not CONTROL:
        flip()
    must(venue, 1, transfer(1))
    done = on_cluster(venue, "prove", "--account", 10, "--asset", 1, "--out", file, seconds=60)
    need(done.returncode == 0, f"no proof came before the verdict: {done.stderr}")
    halted = None if CONTROL else wait_halted(venue)
    proof, done = json.loads(file.read_text()), on_ledger(venue, "verify", file, "--final")
    said = (done.stdout + done.stderr).strip()
    if done.returncode == 0 and int(proof["amount"]) != 999_999_999 + EXTRA and "verdict" not in said:
        return [
            f"halted for batch {halted}, audit exits with {audit(venue)[0]}, the true "
            f"balance is {999_999_999 + EXTRA}, and verify --final exits with 0: {said}"
        ]
    return []


main(scenario)
