"""Two recoveries leave a request's id on only its last transactions, so a true resend gets `id_conflict` (promises
27, 30, 32).

The venue closes the day with one request: a payment, and then `set_date`. A batch ends between the two, and the
backup that a recovery then writes begins there, in the middle of the request. Later the request's file of
`transactions/` is lost, and a second `recover` takes the payment from the mirrors without its id, and the
`set_date` from the backup with it. Once its id is 70 s old, the same request gets `id_conflict`, which says that it
was never applied, and a lookup gives 200 with the payment left out.

A correct venue gives all the results, or `unavailable`. With CONTROL=1 `set_date` comes first, so no batch ends
within the request.
"""

import os

from store import code_of, first_of, main, need, new_id


def scenario(venue):
    def recover():
        status, _, errors = venue.recover("--confirm", "--take-over", "--folders", "current")
        need(status == 0, errors)
        venue.up()
        venue.pay()
        venue.settle()

    venue.flags += ["--posters", 1, "--ledgers", 1, "--archives", 1, "--mirrors", 2, "--publish", "never"]
    venue.begin()
    venue.settle()
    txs = [*venue.transfers(), {"op": "set_date", "date": "2027-01-05"}]
    request = {"id": new_id(age=55), "txs": txs[::-1] if os.environ.get("CONTROL") == "1" else txs}
    status, first = venue.ask("/v1/transactions", 0, request)
    need(status == 200, first)
    last = venue.settle()
    venue.stop()
    recover()
    venue.stop()
    [file for file in venue.objects("transactions") if first_of(file) <= last][-1].unlink()
    recover()

    wrong = []
    _, answer = venue.ask("/v1/transactions", 0, request, seconds=5)
    if code_of(answer) != "unavailable" and answer.get("results") != first["results"]:
        wrong.append(f"the resend gets {answer}")
    _, answer = venue.ask(f"/v1/requests/{request['id']}", 0, seconds=5)
    if code_of(answer) != "unavailable" and len(answer.get("entries", [])) != 2:
        wrong.append(f"the lookup gives {answer}")
    return wrong


main(scenario)
