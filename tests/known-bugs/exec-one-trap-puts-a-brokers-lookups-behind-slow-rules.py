"""After a listing in which a quick rule trapped, a broker's lookups wait behind all other brokers' slow calls.

e3090e7a blames the reader for a trap that is slow to explain. For a minute all of its dear calls then go to the slow
rules' queue, also those that do not trap. It breaks no numbered promise.
With CONTROL=1 its second instruction does not trap.
"""

import os
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from exec import CASH, FUND, ISSUER, SLEEPER, SLOW, TURNS_MAX, call, code, main, set_sleeper

HONEST = """(module (func (export "check") (param i64 i64 i64 i64 i64 i64) (param $turns i64) (result i64)
  (loop (br_if 0 (i64.ne (local.tee $turns (i64.sub (local.get $turns) (i64.const 1))) (i64.const 0))))
  (if (i64.eq (local.get 4) (i64.const 13)) (then unreachable))
  (i64.const 0)))"""
OTHER_FUND, OTHERS = 3, range(3, 13)
QUANTITY = 1 if os.environ.get("CONTROL") == "1" else 13


def scenario(venue):
    def instruct(broker, asset, quantity, ref=1):
        terms = {"asset": asset, "quantity": quantity, "cash_amount": 1, "settle_date": "1970-01-01"}
        venue.must(broker, [{"op": "instruct", "seller": 10 * broker, "buyer": 10 * broker + 1, "ref": ref, **terms}])

    def repeat(broker, path):
        seen = []
        while (began := time.monotonic()) < end:
            answer = call(venue.gateways[0], path, venue.keys[str(broker)])
            seen.append((time.monotonic() - began, code(answer)))
            time.sleep(0.05)
        return seen

    venue.up()
    venue.open_market()
    subprocess.run([venue.program, "activate", "2", "--cluster", venue.folder / "venue/cluster.json"], check=False)
    for clerk in venue.named("clerk"):  # So that the instructions stay open.
        os.kill(venue.nodes[clerk]["pid"], 9)
    fund = {"symbol": "OTHER", "kind": "fund", "cash": CASH, "issuer": ISSUER, "price": 1000000}
    txs = [venue.install(1, SLEEPER), venue.install(2, HONEST), {"op": "list_asset", "asset": OTHER_FUND, **fund}]
    txs.append({"op": "issue", "asset": OTHER_FUND, "first": 20, "amount": 10**9})
    txs.append({"op": "set_rule", "asset": OTHER_FUND, "rule": 2, "param": 1_420_000, "charge_max": 0})
    for broker in OTHERS:
        accounts = {"first": 10 * broker, "count": 2}
        txs.append({"op": "open_accounts", "broker": broker, **accounts})
        txs += [{"op": "issue", "asset": asset, "amount": 10**12, **accounts} for asset in (CASH, FUND)]
    venue.must(0, txs)
    set_sleeper(venue, TURNS_MAX)
    instruct(2, OTHER_FUND, 1)
    for broker in OTHERS:
        instruct(broker, FUND, SLOW)
    instruct(2, OTHER_FUND, QUANTITY, 2)
    for _ in range(10):  # One of them must take 20 ms.
        call(venue.gateways[0], "/v1/instructions", venue.keys["2"])
    end = time.monotonic() + 12
    with ThreadPoolExecutor(len(OTHERS)) as pool:
        for broker in OTHERS:
            pool.submit(repeat, broker, "/v1/instructions")
        lookups = repeat(2, "/v1/instructions/20/21/1")
    median, failed = statistics.median(it for it, _ in lookups), [it for _, it in lookups if it != "200"]
    seen = f"{len(lookups)} lookups took {median:.2f} s at the median, up to {max(lookups)[0]:.1f} s; failed: {failed}"
    print(seen)
    return seen if failed or median > 0.2 else None


main(scenario)
