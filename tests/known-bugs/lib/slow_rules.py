"""What the exec-* scripts share: a fund whose rule is slow for one quantity."""

import time

from scene import CASH, op, transfer

FUND, ISSUER = 2, 1
SLOW = 7777

# Its slow calls read the issuer's cash, which their own charge changes, so they run one at a time. `param` is their
# length.
SLEEPER = f"""(module (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64))) (memory 16)
  (func (export "check") (param i64 i64 i64 i64) (param $quantity i64) (param i64) (param $param i64) (result i64)
    (local $at i32) (local $turns i32) (local $last i32)
    (if (i64.ne (local.get $quantity) (i64.const {SLOW})) (then (return (i64.const 0))))
    (local.set $last (i32.wrap_i64 (local.get $param)))
    (drop (call $balance (i64.const 1) (i64.const {CASH})))
    (loop (i32.store (local.get $at) (local.tee $at (i32.and (i32.const 0xfffc0)
      (i32.add (i32.mul (local.get $at) (i32.const 1664525)) (i32.const 64))))) (br_if 0 (local.get $at)))
    (loop (local.set $at (local.get $at) {"(i32.load)" * 200})
      (br_if 0 (i32.lt_u (local.tee $turns (i32.add (local.get $turns) (i32.const 1))) (local.get $last))))
    (i64.extend_i32_u (i32.ne (local.get $at) (i32.const 1)))))"""
TURNS_MAX = 45_000  # Just under the default `cost_max`.


def open_market(venue):
    """A default venue, whose funded accounts also hold a fund."""
    venue.launch()
    venue.fund()
    fund = op("list_asset", asset=FUND, symbol="FUND", kind="fund", cash=CASH, issuer=ISSUER, price=1_000_000)
    issues = [op("issue", asset=FUND, first=first, count=2, amount=10**15) for first in (10, 20)]
    venue.must(0, [op("open_accounts", first=ISSUER, broker=0), fund, *issues])


def set_sleeper(venue, turns):
    venue.must(0, [{"op": "set_rule", "asset": FUND, "rule": 1, "param": turns, "charge_max": 10}])
    time.sleep(1)


def set_up_sleeper(venue):
    """A default venue whose fund has that rule, which broker 1 has so far called only quickly."""
    open_market(venue)
    venue.must(0, [venue.install(1, SLEEPER)])
    set_sleeper(venue, TURNS_MAX)
    for turn in range(40):
        venue.must(1, [transfer(10, 11, FUND, 1)] * 200, gateway=turn)
        time.sleep(0.02)
