"""Without a majority, a repeat of a request of level 2 gets `unavailable` at any gateway but the one that took it.

A broker's `reserve` is applied through gateway-0. Two of three sequencers then stop, and it sends the request again
to gateway-1, which has not yet been sent an operation of level 2. A repeat of a transfer gets its results there.

Promise 33: a repeat gets its results even while new transactions are refused for a lost majority, provided that the
gateway reaches a resolver and an archive. A correct gateway replays both. The control has a transfer in place of
the `reserve`.
"""

import os
import signal
import time

from gateway import SetupFailed, call, cluster, new_id, run


def main():
    with cluster("--executors", 2, "--brokers", 1) as venue:
        first, second = venue.gateways
        venue.submit(
            [
                {"op": "set_feature_level", "level": 2},
                {"op": "open_accounts", "first": 7, "count": 2, "broker": 1},
                {"op": "list_asset", "asset": 1, "symbol": "USD", "kind": "cash"},
                {"op": "issue", "asset": 1, "first": 7, "amount": 10**9},
            ]
        )
        transfer = {"op": "transfer", "from": 7, "to": 8, "asset": 1, "amount": 5}
        reserve = {"op": "reserve", "account": 7, "ref": 1, "to": 8, "asset": 1, "amount": 5}
        plain, wanted = (
            {"id": new_id(), "txs": [tx]} for tx in (transfer, transfer if os.environ.get("CONTROL") else reserve)
        )

        def send(url, body):
            return call(url, "/v1/transactions", venue.keys[1], body)

        if send(first, plain)[0] != 200 or send(first, wanted)[0] != 200:
            raise SetupFailed("the requests were not applied")
        time.sleep(2)
        if call(second, "/v1/status", venue.keys[1])[1].get("feature_level") != 2:
            raise SetupFailed("gateway-1 has not heard of level 2")

        for name in "sequencer-0", "sequencer-1":
            os.kill(venue.nodes[name]["pid"], signal.SIGSTOP)
        time.sleep(4)
        if send(second, {"id": new_id(), "txs": [transfer]})[0] != 503 or send(second, plain)[0] != 200:
            raise SetupFailed("the majority is not lost, or gateway-1 replays nothing")
        for _ in range(5):
            status, answer = send(second, wanted)
            print(status, answer)
            if status == 200:
                return None
            time.sleep(1)
        return (
            f"gateway-1 replays a transfer, but a repeat of a reserve "
            f"gets {status}; gateway-0 gives it {send(first, wanted)[0]}"
        )


run(main)
