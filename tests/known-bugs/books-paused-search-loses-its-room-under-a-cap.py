"""While a clerk's search for a part pauses, a younger sale of the same bond takes the room under the rule's cap.

There are only two instructions. The older is divisible, and 100 units of it would fill the buyer's cap on holdings.
`settle_part` pauses, and `pop_ready` lets any ready one go first, also in the same bond. Precedence covers only funds,
so the older one, with the earlier settlement date, gets nothing.

Promise 230: the oldest goes first. CONTROL=1 makes the rule cheap, so that the search does not pause.
"""

import json
import subprocess

from books_scenes import CONTROL, balance, begin, bond, get, main, must, op, wait_for

# It counts `param` down, and allows a buyer at most 100 units.
RULE = """(module (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64)))
  (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64)
    (loop (br_if 0 (i64.gt_s (local.tee 6 (i64.sub (local.get 6) (i64.const 1))) (i64.const 0))))
    (i64.sub (i64.const 0) (i64.extend_i32_u
      (i64.gt_s (i64.add (call $balance (local.get 2) (local.get 3)) (local.get 4)) (i64.const 100))))))"""
DATE, EARLIER = "2027-01-05", "2027-01-04"


def deal(seller, buyer, ref, asset, quantity, date, **more):
    return op("instruct", seller=seller, buyer=buyer, ref=ref, asset=asset, quantity=quantity, settle_date=date, **more)


def scene(venue):
    begin(venue, DATE)
    (file := venue.work / "rule.wat").write_text(RULE)
    install = json.loads(subprocess.check_output([venue.program, "rule", file, "--install", "1"]))
    must(venue, 0, install, op("open_accounts", first=10, count=10, broker=1))
    must(venue, 0, bond(7, 19, "2030-01-15"))
    holdings = [(7, 12), (7, 13), (1, 14)]
    must(venue, 0, *(op("issue", asset=asset, first=it, amount=10**9) for asset, it in holdings))
    must(venue, 0, op("set_rule", asset=7, rule=1, param=1 if CONTROL else 100_000))
    older = deal(12, 14, 1, 7, 1_234_567, EARLIER, cash_amount=1_234_567, partial=True)
    must(venue, 1, older, deal(13, 14, 1, 7, 100, DATE, cash_amount=100))
    wait_for("one of the two to settle", lambda: balance(venue, 14, 7))
    if balance(venue, 12, 7) == 10**9:
        return [f"the younger one settled, and the older is left: {get(venue, '/v1/instructions/12/14/1')}"]
    return []


main(scene)
