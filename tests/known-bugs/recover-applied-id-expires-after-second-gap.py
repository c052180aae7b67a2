"""A second recovery forgets that the first lost some ids, and the venue then calls an applied id `expired`
(promises 29 and 32).

A first recovery takes a payment from the base ledger, so its id rightly gets `unavailable`, and the tables are made
again without it. In a second disaster only the Parquet tables are left of the store, as in an analyst's copy, and
the operator has only the plan.json from before the first recovery. `recover --confirm --take-over` accepts those.
The broker's resend now gets `expired`, which tells it to pay again, and its lookup `not_found`, although the
payment is in the log.

A correct system refuses that recovery, or answers with the results or `unavailable`. With CONTROL=1 it has the
newer plan.json.
"""

import os
import shutil

from scene import code_of, main, need, new_id, payments


def scenario(venue):
    def disaster(survives):
        venue.settle()
        venue.stop()
        venue.empty(*venue.named("sequencer", "archive"))
        [shutil.rmtree(folder) for folder in venue.store.iterdir() if folder.name not in survives]

    venue.flags += ["--posters", 1, "--ledgers", 1, "--archives", 1]
    venue.begin()
    first_plan = (venue.dir / "plan.json").read_text()
    request, seq = venue.pay(id=new_id(age=50))
    disaster(survives=["owner", "leases"])
    venue.must_recover()
    venue.up()
    venue.pay()
    need(code_of(venue.ask("/v1/transactions", 1, request, seconds=2)[1]) == "unavailable", "the id is not in a gap")

    disaster(survives=["transactions", "legs"])
    if os.environ.get("CONTROL") != "1":
        (venue.dir / "plan.json").write_text(first_plan)
    if venue.recover("--confirm", "--take-over")[0]:
        return []
    venue.up()
    venue.pay()
    venue.settle()
    need(payments(venue, request["txs"][0]["amount"]) == [seq], "the payment was not kept")
    answers = [
        venue.ask(*call, seconds=6) for call in [("/v1/transactions", 1, request), (f"/v1/requests/{request['id']}",)]
    ]
    return [
        f"the id of transaction {seq} gets {answer}"
        for _, answer in answers
        if code_of(answer) in ("expired", "not_found")
    ]


main(scenario)
