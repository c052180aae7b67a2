"""Three brokers whose transfers make a quick rule trap hold up the log without end, and none of them is throttled.

Since 425a4aef each broker's traps may take half of the time for ever, and nothing bounds their sum. So three brokers
take all of it. The build before throttled them within a second.

Promise 15. With CONTROL=1 the rule denies those transfers, and does not trap.
"""

import statistics
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from launcher import code_of
from scene import CASH, CONTROL, main, transfer
from slow_rules import FUND, open_market

REFUSAL = "(return (i64.const -1))" if CONTROL else "unreachable"
RULE = f"""(module
  (func (export "check") (param i64 i64 i64 i64) (param $quantity i64) (param i64) (param $turns i64) (result i64)
    (loop (br_if 0 (i64.ne (local.tee $turns (i64.sub (local.get $turns) (i64.const 1))) (i64.const 0))))
    (if (i64.eq (local.get $quantity) (i64.const 13)) (then {REFUSAL}))
    (i64.const 0)))"""
OTHERS = range(3, 6)


def scenario(venue):
    def repeat(broker, txs):
        seen = []
        while (began := time.monotonic()) < end:
            answer = code_of(venue.submit(broker, txs, broker))
            if began > end - 10:
                seen.append((time.monotonic() - began, answer))
            time.sleep(0.02)
        return seen

    open_market(venue)
    txs = [venue.install(1, RULE), {"op": "set_rule", "asset": FUND, "rule": 1, "param": 1_300_000, "charge_max": 0}]
    for broker in OTHERS:
        accounts = {"first": 10 * broker, "count": 2}
        txs.append({"op": "open_accounts", "broker": broker, **accounts})
        txs += [{"op": "issue", "asset": asset, "amount": 10**12, **accounts} for asset in (CASH, FUND)]
    venue.must(0, txs)
    time.sleep(2)
    end = time.monotonic() + 20
    with ThreadPoolExecutor(len(OTHERS)) as pool:
        others = [pool.submit(repeat, it, [transfer(10 * it, 10 * it + 1, FUND, 13)] * 5) for it in OTHERS]
        waits = [wait for wait, _ in repeat(2, [transfer(20, 21, CASH, 1)])]
    codes, median = Counter(answer for it in others for _, answer in it.result()), statistics.median(waits)
    late = sum(wait > 0.2 for wait in waits)
    seen = f"after 10 s, cash payments wait {median:.3f} s at the median, {late} of {len(waits)} over 200 ms"
    print(f"{seen}; the three get {dict(codes)}")
    return seen if median > 0.05 else None


main(scenario)
