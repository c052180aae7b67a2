"""At a halted venue `prove` and `prove --item` wait for ever for a batch that will not be posted, and never mention
the halt.

One bit flips in a resolver's memory while a broker trades. Promises 73 and 247. A correct `prove` ends. CONTROL=1
flips nothing.
"""

import subprocess
import time

from more_scenes import (
    CONTROL,
    NO_REWRITES,
    code_of,
    main,
    must,
    need,
    new_id,
    on_cluster,
    transfer,
    wait_halted,
    with_bad_memory,
    within,
)

EXTRA = 7_340_031_911


def scenario(venue):
    venue.begin(NO_REWRITES)
    need(on_cluster(venue, "activate", 2).returncode == 0, "activate failed")
    flip = with_bad_memory(venue, 1_000_000_000 + EXTRA, 36)
    must(venue, 0, {"op": "issue", "asset": 1, "first": 10, "amount": EXTRA})
    must(venue, 1, {"op": "reserve", "account": 12, "ref": 1, "to": 11, "asset": 1, "amount": 5})
    venue.settle("final")
    if not CONTROL:
        flip()
    end = time.monotonic() + (3 if CONTROL else 40)
    while (
        time.monotonic() < end
        and code_of(venue.once("/v1/transactions", 1, {"id": new_id(), "txs": [transfer(1)]})[1]) != "halted"
    ):
        time.sleep(0.02)
    halted = None if CONTROL else wait_halted(venue)
    words = [venue.program, "prove", "--cluster", venue.dir / "cluster.json"]
    runs = {
        it: subprocess.Popen(words + it.split(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        for it in ("--item reservation/12/1", "--account 12 --asset 1")
    }
    venue.children += runs.values()
    within(30, lambda: all(it.poll() is not None for it in runs.values()))
    waiting = {name: it for name, it in runs.items() if it.poll() is None}
    for it in waiting.values():
        it.kill()
    return [
        f"halted for batch {halted}, prove {name} still runs after 100 slots: {it.communicate()[0].strip()}"
        for name, it in waiting.items()
    ]


main(scenario)
