"""In a venue from 0.4, a failed transaction of the venue's from before `activate 2` is hidden from a broker.

In a correct system its account's broker is shown it (promise 44). With CONTROL=1 it comes after the activation.
"""

import os
import sys

from gateway import SetupFailed, call, cluster, run


def main():
    if "KEELHAUL_0_4" not in os.environ:
        raise SetupFailed("this needs KEELHAUL_0_4")
    program, sys.argv[1] = os.path.abspath(sys.argv[1]), os.environ["KEELHAUL_0_4"]
    with cluster("--executors", 1) as venue:
        venue.submit([{"op": "list_asset", "asset": 1, "symbol": "EUR", "kind": "cash"}])
        venue.parent.terminate()
        venue.parent.wait()
        venue.file.unlink(missing_ok=True)
        venue.program = program
        venue.up("up", [], (), None)
        venue.submit([{"op": "open_accounts", "first": 1, "broker": 1}])
        if os.environ.get("CONTROL") == "1":
            venue.submit([{"op": "set_feature_level", "level": 2}])
        body = {"txs": [{"op": "transfer", "from": 1, "to": 2, "asset": 1, "amount": 1}]}
        seq = call(venue.gateways[0], "/v1/transactions", venue.keys[0], body)[1]["results"][0]["seq"]
        if not call(venue.gateways[0], f"/v1/log?from={seq}", venue.keys[1])[1]["entries"]:
            return f"the broker of account 1 is not shown transaction {seq}"


run(main)
