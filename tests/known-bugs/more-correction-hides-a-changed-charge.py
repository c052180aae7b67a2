"""A correction changes an acknowledged leg and two balances, reports that no result changes, and tells no broker.

A bit flips in a resolver's memory, in a rule's `param`, so a transfer is charged too much. The broker is told that
leg, and the referee halts the venue. `recover --correct` then charges the true amount. But it compares only each
result's status and amount, so it lists nothing, and the keys and saved positions stay good. The broker's books are
wrong for ever.

Promises 248, 105 and 41. A correct system lists the transaction, and answers the broker with `recovered`. CONTROL=1
flips a higher bit, so that the transfer fails for lack of cash, and its status changes too.
"""

import base64

from more_scenes import (
    CONTROL,
    NO_REWRITES,
    balance,
    call,
    code_of,
    main,
    must,
    need,
    transfer,
    wait_halted,
    with_bad_memory,
)

CHARGE, FUND = 734_003_191, 2
# `check` returns its `param`.
RULE = bytes.fromhex("0061736d01000000 010c0160077e7e7e7e7e7e7e017e 03020100 07090105636865636b0000 0a0601040020060b")


def scenario(venue):
    venue.begin(NO_REWRITES)
    key, flip = venue.keys["1"], with_bad_memory(venue, CHARGE, 40 if CONTROL else 26)
    must(
        venue,
        0,
        {"op": "list_asset", "asset": FUND, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 19, "price": 1},
        {"op": "issue", "asset": FUND, "first": 10, "amount": 100},
        {"op": "install_rule", "rule": 1, "wasm": base64.b64encode(RULE).decode()},
        {"op": "set_rule", "asset": FUND, "rule": 1, "param": CHARGE},
    )
    venue.settle("final")
    flip()
    [told] = venue.ask("/v1/transactions", 1, {"txs": [transfer(5, asset=FUND)], "legs": True})[1]["results"]
    wait_halted(venue)
    cash = balance(venue, 10)
    venue.stop()

    status, report, errors = venue.recover("--correct", "--folders", "current", "--confirm")
    need(status == 0, f"the correction failed: {errors}")
    venue.up(NO_REWRITES)
    need(balance(venue, 10) != cash, "the correction changed no balance")
    entry = venue.ask(f"/v1/transactions/{told['seq']}", 0)[1]["entry"]
    print(f"told: {told}\nnow: {entry['status']} {entry['legs']}\nreport: {report['correction']}")
    wrong = []
    if int(told["seq"]) not in [int(it["seq"]) for it in report["correction"]["changed_results"]]:
        wrong.append(f"account 10's cash went from {cash} to {balance(venue, 10)}, and the report lists no change")
    if code_of(call(venue.gateway, "/v1/query", key, {"accounts": [10]})[1]) != "recovered":
        wrong.append("the broker's key goes on working")
    return wrong


main(scenario)
