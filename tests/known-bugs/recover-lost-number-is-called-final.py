"""After a recovery, two reads ignore the generation that is given with a number that was not kept (promise 77).

A payment is acknowledged as transaction N, and is then lost with every disk. The recovered venue gives N to another
payment. A job that has a new key, and saved N with its generation as docs/brokers/after-a-recovery.md says, now
asks how far N has been settled, and for its statement up to N. It is told that N is `final`, and gets a statement
of the other history.

A correct venue answers both with `recovered`, as it does for the log, the feed and positions. With CONTROL=1 the
payment reaches the backup, so N is kept, and both reads must show it.
"""

import http.client
import json
import os

from store import code_of, main, need

CONTROL = os.environ.get("CONTROL") == "1"


def scenario(venue):
    def read(path):
        connection = http.client.HTTPConnection(venue.gateway.removeprefix("http://"), timeout=12)
        connection.request(
            "GET", path, None, {"Authorization": f"Bearer {venue.keys['1']}", "Keelhaul-Generation": generation}
        )
        return json.loads(connection.getresponse().read())

    venue.flags += ["--posters", 1, "--ledgers", 1, "--archives", 1]
    venue.begin()
    venue.settle()
    generation = venue.ask("/v1/status", 0)[1]["generation"]
    if not CONTROL:
        venue.kill("archive-0")
    request, seq = venue.pay()
    amount = str(request["txs"][0]["amount"])
    if CONTROL:
        venue.settle()
    venue.stop()
    venue.empty(*venue.named("sequencer", "archive"))
    need((venue.must_recover()["kept_through"] >= seq) == CONTROL, "the recovery kept something else than was meant")
    venue.up()
    venue.pay(3)
    venue.settle()
    need(
        (code_of(read(f"/v1/positions?at={seq}")) == "recovered") != CONTROL,
        "positions do not heed the generation either",
    )

    wrong = []
    found = read(f"/v1/transactions/{seq}")
    if code_of(found) != "recovered" and found["entry"]["amount"] != amount:
        wrong.append(
            f"transaction {seq}, a payment of {amount} that was "
            f"lost, is called {found['stage']}: {found['entry']['tx']}"
        )
    found = read(f"/v1/accounts/10/statement?to={seq}&generation={generation}")
    if code_of(found) != "recovered" and found["lines"][-1]["amount"] != f"-{amount}":
        wrong.append(f"the statement up to {seq} of the old generation ends with the new one's {found['lines'][-1]}")
    return wrong


main(scenario)
