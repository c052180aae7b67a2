"""A gateway on the small side of a partition gives an asset's whole register to a broker that is no longer its
agent.

The venue's freeze of the issuer is acknowledged. Seconds later `GET /v1/assets/N/holders?at=SEQ` still shows the
issuer's broker the other brokers' holders. The same call says `not_found` of an asset whose listing was
acknowledged.

Promise 216: only an agent that carries the unfrozen issuer *now* gets the whole register. Also 45 and 10. A correct
system gives only the broker's own holders, or says `unavailable`. With CONTROL=1 nothing is cut.
"""

import os
import time

from promises import main, new_id, wait_for

SIDE = ["gateway-1", "resolver-1", "archive-1", "sequencer-1"]
FUND = {"op": "list_asset", "symbol": "F", "kind": "fund", "cash": 1, "issuer": 1, "price": 1_000_000}


def after_a_freeze(venue):
    def submit(*txs):
        body = {"id": new_id(), "txs": txs}

        def send():
            return (answer := venue.call("/v1/transactions", body, 0, "gateway-0"))[0] == 200 and answer[1]

        return wait_for("results", send)["results"][-1]["seq"]

    def holders(asset):
        for _ in range(6):
            if (answer := venue.call(f"/v1/assets/{asset}/holders?at={moment}", gateway="gateway-1"))[0] != 503:
                break
        return answer

    venue.begin(slot_ms=12000)
    others = {"op": "open_accounts", "first": 7, "broker": 2}, {"op": "issue", "asset": 2, "first": 7, "amount": 500}
    moment = submit({**FUND, "asset": 2}, *others)
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        venue.cut([link for a in SIDE for b in venue.nodes if b not in SIDE for link in ((a, b), (b, a))])
    time.sleep(3)
    submit({**FUND, "asset": 3}, {"op": "set_frozen", "account": 1, "frozen": True})
    time.sleep(2)
    old, new = holders(2), holders(3)
    seen = [f"2 s after the freeze, broker 1 got {old[1]}"] if old[0] == 200 and old[1].get("positions") else []
    return "; ".join(seen + ([f"a listed asset got {new[1]}"] if new[0] == 404 else []))


main(after_a_freeze)
