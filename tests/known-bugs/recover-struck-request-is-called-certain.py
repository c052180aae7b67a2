"""From old copies of the sequencers' folders, `recover` keeps a struck request and reports it as certain (promises
75, 101).

The backup stands still. The sequencers' disks are copied while a slow request waits in the log. That request is
then struck and refused, and another broker is acknowledged under its first number. All disks are lost, and the
operator, who does not know the copies' age, gives no `--folders`, as docs/operators/old-copies.md allows.
`certain_through` then covers the struck request, so brokers are told that everything up to there is as they saw it.

A correct `recover` refuses, or leaves the request out, or ends `certain_through` before it. With CONTROL=1 the
copies are made after the strike.
"""

import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from exec import SLEEPER, SLOW, TURNS_MAX
from scene import code_of, main, need, new_id, run, transfer

CONTROL = os.environ.get("CONTROL") == "1"


def scenario(venue):
    def must(broker, txs):
        status, answer = venue.ask("/v1/transactions", broker, {"id": new_id(), "txs": txs})
        need(status == 200, f"a request failed: {answer}")
        return int(answer["results"][-1]["seq"])

    def tell(role, what):
        [os.kill(venue.pids[name], what) for name in venue.named(role)]

    def copy_disks():
        tell("sequencer", signal.SIGSTOP)
        [
            shutil.copytree(venue.nodes[name]["data_dir"], venue.dir / "copies" / name)
            for name in venue.named("sequencer")
        ]
        tell("sequencer", signal.SIGCONT)

    venue.flags += ["--posters", 1, "--ledgers", 1, "--archives", 1]
    venue.begin()
    (venue.work / "rule.wat").write_text(SLEEPER)
    must(0, [
        {"op": "open_accounts", "first": 1, "broker": 0},
        {"op": "open_accounts", "first": 20, "count": 2, "broker": 2},
        {"op": "list_asset", "asset": 2, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 1, "price": 1000000},
        {"op": "issue", "asset": 1, "first": 20, "amount": 10**9},
        {"op": "issue", "asset": 2, "first": 10, "amount": 10**12},
        json.loads(run(venue, "rule", venue.work / "rule.wat", "--install", 1).stdout),
        {"op": "set_rule", "asset": 2, "rule": 1, "param": TURNS_MAX, "charge_max": 10},
    ])  # fmt: skip
    before = [time.sleep(0.25) or must(1, [transfer(1, asset=2)] * 200) for _ in range(20)][-1]
    venue.settle()
    venue.kill("archive-0")

    with ThreadPoolExecutor(4) as pool:
        tell("resolver", signal.SIGSTOP)  # Only so that the strike cannot come before the copy.
        slow = pool.submit(venue.once, "/v1/transactions", 1, {"id": new_id(), "txs": [transfer(SLOW, asset=2)] * 60})
        honest = [time.sleep(0.02) or pool.submit(must, 2, [transfer(amount, 20, 21)]) for amount in (1, 2, 3)]
        time.sleep(0.02)
        if not CONTROL:
            copy_disks()
        tell("resolver", signal.SIGCONT)
    if CONTROL:
        copy_disks()
    told = sorted(it.result() for it in honest)
    need(told[0] == before + 1, f"nothing was struck: {slow.result()}")
    venue.stop()
    venue.empty(*venue.named("sequencer", "archive"))

    status, report, _ = venue.recover("--confirm", "--take-over")
    print(
        f"the slow request got {code_of(slow.result()[1])}, and the log ended with {told}.",
        {it: report.get(it) for it in ("kept_through", "certain_through")},
    )
    need(status or report["kept_through"] > before, "the copies were made too early")
    if status == 0 and report["certain_through"] > told[-1]:
        return [f"certain_through is {report['certain_through']}, so it covers the struck request's 60 transfers"]
    return []


main(scenario)
