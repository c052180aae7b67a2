"""A request in doubt that is sent again ends in its results, `expired` or an error with `"final": true` (promise 31,
docs/brokers/api.md).

A gateway dies with a large request unread, so its broker is in doubt, and may neither split it nor change its id. The
other gateway calls it `too_large` for its calls to a rule, without `final`, and goes on doing so long after the id's 65
s. An id is closed only when a copy reaches the log (`judge`, crates/core/sequencing), and `refuse_unless`
(crates/roles/gateway/src/gateway/deduplication.rs) passes on its own refusal for an id that is not closed.
TRIGGER=suspended shows the same with a suspended rule, for its ten minutes. The libraries get out of `too_large` with
`take`, so that case is for brokers who follow the guide with plain calls.

CONTROL=1 has the request move cash, which has no rule. The id is 55 s old at first, only to save time.
"""

import os
import signal
import time
import uuid

from launcher import call, code_of, require, wait_for
from scene import CASH, CONTROL, main, transfer
from slow_rules import FUND, SLOW, set_up_sleeper

IS_SUSPENDED = os.environ.get("TRIGGER") == "suspended"


def id_of_age(seconds):
    bits = int((time.time() - seconds) * 1000) << 80 | int.from_bytes(os.urandom(10), "big")
    return str(uuid.UUID(int=bits & ~(0xF << 76 | 3 << 62) | 7 << 76 | 2 << 62))


def scenario(venue):
    set_up_sleeper(venue)
    if IS_SUSPENDED:
        venue.submit(1, [transfer(10, 11, FUND, SLOW)] * 200)
        wait_for("the suspension", lambda: "suspended" in str(venue.submit(2, [transfer(20, 21, FUND, 1)], 1)))
    request = {
        "id": id_of_age(55),
        "txs": [transfer(20, 21, CASH if CONTROL else FUND, 1)] * (1 if IS_SUSPENDED else 8000),
    }
    made = time.time() - 55
    venue.signal("gateway-0", signal.SIGSTOP)
    require(call(venue.gateways[0], "/v1/transactions", venue.keys["2"], request, timeout=5)[0] == 0, "it was answered")
    venue.kill("gateway-0")
    time.sleep(made + 70 - time.time())
    while time.time() < made + 160:
        require(venue.submit(2, [transfer(20, 21, CASH, 1)], 1)[0] != 400, "the broker cannot trade")
        status, answer = venue.once("/v1/transactions", 2, request, 1)
        if code_of((status, answer)) in ("ok", "expired") or status and answer["error"].get("final"):
            return print(code_of((status, answer)), answer.get("error"))
        time.sleep(3)
    lookup = venue.once(f"/v1/requests/{request['id']}", 2, gateway=1)
    return f"the id is 160 s old and still in doubt: {answer}; its lookup gives {lookup}"


main(scenario)
