"""Through a gateway of 0.4, the gRPC clients and commands give wrong answers for `symbol` and `marks`, with no error.

Brokers are to get 0.5 before the venue has switched (CHANGELOG.md). `show assets --symbol EUR` then lists every asset,
and `feed --marks` passes each mark in silence (promises 71, 44 and 262). A correct command gives the right answer, or
fails. It needs KEELHAUL_0_4. With CONTROL=1 the venue runs this release.
"""

import json
import os
import sys
from pathlib import Path

from clients_scenes import CONTROL

from clients import main

if len(sys.argv) < 2 or "KEELHAUL_0_4" not in os.environ:
    print("give the program, and 0.4's in KEELHAUL_0_4")
    sys.exit(2)
PROGRAM = str(Path(sys.argv[1]).resolve())
sys.argv[1] = PROGRAM if CONTROL else os.environ["KEELHAUL_0_4"]


def scene(venue):
    seq = venue.call("/v1/transactions", {"txs": [{"op": "set_price", "asset": 1, "price": 7}]})[1]["results"][0]["seq"]
    venue.program, wrong = PROGRAM, []
    done = venue.run("show", "assets", "--symbol", "EUR", "--as", 2, "--timeout", 5)
    if done.returncode == 0 and (symbols := [it["symbol"] for it in json.loads(done.stdout)]) != ["EUR"]:
        wrong.append(f"the assets with the symbol EUR are said to be {symbols}")
    done = venue.run("feed", "--marks", "--from", seq, "--to", seq, "--as", 2, "--timeout", 5)
    if done.returncode == 0 and "set_price" not in done.stdout:
        wrong.append(f"a feed with marks passed the `set_price` at {seq} without giving it")
    return ", and ".join(wrong)


main(scene)
