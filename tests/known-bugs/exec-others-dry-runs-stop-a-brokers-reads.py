"""On an idle venue, a broker's queries wait for seconds or get `unavailable` while others make slow dry runs.

All brokers' dear calls queue for one thread of each resolver. The resolver's own thread polls for each of them, and
charges that waiting to the broker's time for reads, sixteenfold, and to its gateway's. So a dry run of
under a millisecond locks its broker out of all reads for seconds.

Promises 52, 21 and 46. In a correct system the honest broker's queries are answered at once. With CONTROL=1 the others'
dry runs are quick.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from exec import CASH, FUND, ISSUER, SLOW, call, code, main, set_up_sleeper, transfer

HONEST = """(module (func (export "check") (param i64 i64 i64 i64 i64 i64) (param $turns i64) (result i64)
  (loop (br_if 0 (i64.ne (local.tee $turns (i64.sub (local.get $turns) (i64.const 1))) (i64.const 0))))
  (i64.const 0)))"""
OTHER_FUND, OTHERS = 3, range(3, 13)
QUANTITY = 1 if os.environ.get("CONTROL") == "1" else SLOW


def scenario(venue):
    set_up_sleeper(venue)
    fund = {"symbol": "OTHER", "kind": "fund", "cash": CASH, "issuer": ISSUER, "price": 1000000}
    txs = [venue.install(2, HONEST), {"op": "list_asset", "asset": OTHER_FUND, **fund}]
    txs.append({"op": "issue", "asset": OTHER_FUND, "first": 20, "amount": 10**9})
    txs.append({"op": "set_rule", "asset": OTHER_FUND, "rule": 2, "param": 200_000, "charge_max": 0})
    for broker in OTHERS:
        txs.append({"op": "open_accounts", "first": 10 * broker, "broker": broker})
    venue.must(0, txs)
    for turn in range(30):
        venue.must(2, [transfer(20, 21, OTHER_FUND, 1)], turn)
        time.sleep(0.1)
    end = time.monotonic() + 20

    def repeat(broker, path, body):
        seen = []
        while (began := time.monotonic()) < end:
            answer = call(venue.gateways[0], path, venue.keys[str(broker)], body)
            seen.append((time.monotonic() - began, code(answer)))
            time.sleep(0.1)
        return seen

    def try_out(broker, tx, count):
        return repeat(broker, "/v1/transactions", {"dry_run": True, "txs": [tx] * count})

    with ThreadPoolExecutor(len(OTHERS) + 2) as pool:
        for broker in OTHERS:
            pool.submit(try_out, broker, transfer(10 * broker, 11, FUND, QUANTITY), 3)
        pool.submit(try_out, 2, transfer(20, 21, OTHER_FUND, 1), 1)
        bystanders = pool.submit(repeat, 1, "/v1/query", {"accounts": [10]})
        queries = repeat(2, "/v1/query", {"accounts": [20]})
    refused, longest = [it for _, it in queries if it != "200"], max(queries)[0]
    seen = f"of the honest broker's {len(queries)} queries, one took {longest:.1f} s, and these failed: {refused}"
    print(f"{seen}; a broker with no dry runs waited at most {max(bystanders.result())[0]:.1f} s")
    return seen if refused or longest > 2 else None


main(scenario)
