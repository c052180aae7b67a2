#!/usr/bin/env python3
"""Two brokers send one dry run each, within its limits, while a price that they read keeps changing. Both should be
answered, and payments should not be late.

Each is 24,000 transfers during an event, and then 14 slow calls. Whenever it has waited for a call, the price has
changed, so it makes the transfers again in one turn. Large dry runs get only a third of a resolver's thread, so these
miss their deadline. With CONTROL=1 the price stays. This goes by the clock.
"""

import json
import threading
import time

from launcher import code_of
from scene import CASH, CONTROL, main, op, transfer
from slow_rules import SLEEPER, SLOW

FUND, RULED, ISSUER, FIRST, COUNT, SECONDS = 2, 3, 1, 1000, 24_000, 5
BROKERS = (3, 4)


def scenario(venue):
    venue.launch("--clerks", 0, "--executors", 2)
    venue.fund()
    venue.must(0, [op("set_date", date="2030-01-02"), op("set_feature_level", level=4)])
    venue.must(0, [op("open_accounts", first=ISSUER, broker=0), op("issue", asset=CASH, first=ISSUER, amount=10**17)])
    venue.must(0, [op("open_accounts", first=it, count=1000, broker=2) for it in range(FIRST, FIRST + COUNT, 1000)])
    for it in FUND, RULED:
        venue.must(0, [op("list_asset", asset=it, symbol=f"F{it}", kind="fund", cash=CASH, issuer=ISSUER, price=10**6)])
    for it in BROKERS:
        issues = [op("issue", asset=asset, first=10 * it, amount=10**9) for asset in (CASH, FUND, RULED)]
        venue.must(0, [op("open_accounts", first=10 * it, broker=it), *issues])
    rule = op("set_rule", asset=RULED, rule=1, param=4000, cost_max=1_400_000, charge_max=10)
    venue.must(0, [venue.install(1, SLEEPER), rule])
    venue.must(0, [op("announce", asset=FUND, record_date="2030-01-02"), op("declare", asset=FUND, rate=10**10)])

    def body_of(broker):
        gifts = [transfer(10 * broker, FIRST + it * 7919 % COUNT, FUND, 1) for it in range(COUNT)]
        groups = [op("atomic", txs=gifts[it : it + 16]) for it in range(0, COUNT, 16)]
        calls = [transfer(10 * broker, 11, RULED, SLOW)] * 14
        return json.dumps({"dry_run": True, "txs": groups + calls}).encode()

    def used_seconds():
        stats = [open(f"/proc/{venue.pids[it]}/stat").read().split() for it in venue.named("resolver")]
        return sum(int(it[13]) + int(it[14]) for it in stats) / 100

    def try_once(broker):
        tried.append(code_of(venue.once("/v1/transactions", broker, bodies[broker], gateway=broker)))

    def change_price():
        while time.monotonic() < end and not CONTROL:
            change = op("set_price", asset=FUND, price=10**6 + time.time_ns() % 10**6)
            venue.once("/v1/transactions", 0, json.dumps({"txs": [change]}).encode())
            time.sleep(0.001)

    def pay():
        began = time.monotonic()
        is_ok = venue.pay()[0] == 200
        waits.append(time.monotonic() - began if is_ok else SECONDS)

    bodies, tried, waits = {it: body_of(it) for it in BROKERS}, [], []
    before, end = used_seconds(), time.monotonic() + SECONDS
    threads = [threading.Thread(target=try_once, args=(it,)) for it in BROKERS]
    threads.append(threading.Thread(target=change_price))
    [it.start() for it in threads]
    while time.monotonic() < end:
        threads.append(threading.Thread(target=pay))
        threads[-1].start()
        time.sleep(0.05)
    [it.join() for it in threads]
    late = sum(it > 0.2 for it in waits)
    seen = f"the dry runs got {tried}, the resolvers used {used_seconds() - before:.1f} s of processor time, "
    seen += f"and {late} of {len(waits)} payments took over 200 ms, up to {max(waits):.2f} s"
    print(seen)
    if late > len(waits) / 5 or "unavailable" in tried:
        return seen


main(scenario)
