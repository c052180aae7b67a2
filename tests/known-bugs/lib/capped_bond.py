"""What the scripts about a rule's cap share: a venue with clerks, and a bond whose rule caps a buyer's holding."""

from launcher import wait_for
from scene import CASH, op

# It counts `param` down, and allows a buyer at most 100 units.
RULE = """(module (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64)))
  (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64)
    (loop (br_if 0 (i64.gt_s (local.tee 6 (i64.sub (local.get 6) (i64.const 1))) (i64.const 0))))
    (i64.sub (i64.const 0) (i64.extend_i32_u
      (i64.gt_s (i64.add (call $balance (local.get 2) (local.get 3)) (local.get 4)) (i64.const 100))))))"""
DATE, EARLIER = "2027-01-05", "2027-01-04"


def deal(seller, buyer, ref, asset, quantity, date, **more):
    return op("instruct", seller=seller, buyer=buyer, ref=ref, asset=asset, quantity=quantity, settle_date=date, **more)


def begin(venue, holdings, turns):
    """Bond 7 has the rule, and bond 8 has none. `holdings` are pairs of an asset and an account."""
    venue.launch(*"--executors 2 --gateways 1 --slot-ms 300 --posters 1 --ledgers 1 --brokers 9".split())
    venue.must(0, [op("set_date", date=DATE), op("list_asset", asset=CASH, symbol="USD", kind="cash")])
    cluster = venue.dir / "cluster.json"
    wait_for("feature level 2", lambda: venue.run("activate", 2, "--cluster", cluster).returncode == 0)
    venue.must(0, [venue.install(1, RULE), op("open_accounts", first=10, count=10, broker=1)])
    terms = {"kind": "bond", "cash": CASH, "issuer": 19, "price": 1_000_000, "coupon_bps": 600, "frequency": 12}
    venue.must(0, [op("list_asset", asset=it, symbol=f"B{it}", maturity="2030-01-15", **terms) for it in (7, 8)])
    venue.must(0, [op("issue", asset=asset, first=it, amount=10**9) for asset, it in holdings])
    venue.must(0, [op("set_rule", asset=7, rule=1, param=turns)])


def verdict(venue):
    """Account 14 buys from 12 by the older instruction, and from 13 by the younger."""

    def holding(account):
        return int(venue.get("/v1/query", 0, {"accounts": [account]})["accounts"][0]["balances"].get("7", 0))

    wait_for("one of the two to settle", lambda: holding(14), 60)
    if holding(12) == 10**9:
        return f"the younger one settled, and the older is left: {venue.get('/v1/instructions/12/14/1')}"
