"""A broker that has been calling a cheap rule sends six requests of 2,000 calls to a rule that costs 9,000,000, all
with one quantity. All but the first skip their loop, so they take a few milliseconds in all. Promise 236 strikes
only a broker whose calls take 250 ms more than usual. Yet now and then the resolvers strike it if the executors
pause for 0.3 s just then (promise 103). With CONTROL=1 that rule costs 300,000.
"""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from launcher import code_of
from scene import CASH, CONTROL, main, op, transfer
from slow_rules import FUND, ISSUER, open_market

DEAR, COST = 3, 300_000 if CONTROL else int(os.environ.get("COST", 9_000_000))


def rule(cost):
    return f"""(module (func (export "check") (param i64 i64 i64 i64) (param $q i64) (param i64 i64)
 (result i64) (local $i i32)
 (loop (local.set $q (i64.add (i64.mul (local.get $q) (i64.const 6364136223846793005))
   (i64.shr_u (local.get $q) (i64.const 7))))
  (br_if 0 (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const {cost // 15}))))
 (i64.extend_i32_u (i64.eq (local.get $q) (i64.const 1)))))"""


def scenario(venue):
    open_market(venue)
    txs = [op("list_asset", asset=DEAR, symbol="DEAR", kind="fund", cash=CASH, issuer=ISSUER, price=10**6)]
    txs += [
        venue.install(1, rule(20_000)),
        venue.install(2, rule(COST)),
        op("set_rule", asset=FUND, rule=1),
        op("set_rule", asset=DEAR, rule=2),
    ]
    for broker in range(3, 13):
        txs += [op("open_accounts", first=10 * broker, count=2, broker=broker)]
        txs += [op("issue", asset=it, first=10 * broker, amount=10**12) for it in (FUND, DEAR)]
    venue.must(0, txs)
    time.sleep(2)

    def send(broker, asset, count):
        began = time.monotonic()
        answer = venue.submit(broker, [transfer(10 * broker, 10 * broker + 1, asset, 1000)] * count)
        share = answer[1]["error"].get("share", "") if answer[0] > 200 else ""
        return f"{code_of(answer)} {share}".strip(), round(time.monotonic() - began, 3)

    print(
        "a regular caller of that rule:",
        [send(3, DEAR, it) for it in [5] * 20 + [50] * 20 + [500] * 8 + [2000] * 5][-5:],
    )

    def at_once(broker, asset):
        return list(ThreadPoolExecutor(6).map(lambda _: send(broker, asset, 2000), range(6)))

    print("and six requests at once:", [max(at_once(3, DEAR)) for _ in range(4)])

    def pause():
        nodes = venue.named(*os.environ.get("PAUSED", "executor").split())
        [venue.signal(it, signal.SIGSTOP) for it in nodes]
        time.sleep(0.3)
        [venue.signal(it, signal.SIGCONT) for it in nodes]

    seen = []
    for broker in range(4, 13):
        [send(broker, FUND, it) for it in [200] * 10 + [2000] * 4]
        at_once(broker, FUND), at_once(broker, FUND)
        threading.Timer(0.01 * (broker - 4), pause).start()
        seen.append(max(at_once(broker, DEAR)))
        time.sleep(0.5)
    print("the others' first six:", seen)
    lines = [it for name in venue.named("resolver") for it in venue.log_file(name).read_text().splitlines()]
    return [it[:200] for it in lines if "struck" in it][:2]


main(scenario)
