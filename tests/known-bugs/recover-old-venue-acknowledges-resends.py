"""After a take-over has ended, the old venue still acknowledges resends, of payments that were not kept (promises
65 and 79).

A site is cut off from the store and the base ledger. A broker sends a payment there, and its connection breaks
before the answer. `recover --confirm --take-over` runs elsewhere, and ends, so the old lease has run out. The
broker then sends the same request again, as docs/brokers/api.md tells it to, and the old gateway answers 200 with
results: the broker's first and only acknowledgement, of a payment that the venue does not have. That holds for an
id, and for a stream.

A correct old venue gives an error, or no answer. With CONTROL=1 the first copies are never sent.
"""

import json
import os
import shutil
import time

from ops import main, need

MACHINES = "[1-3] sequencer\n1 gateway resolver executor archive poster\n4 ledger\n"


def scenario(venue):
    venue.begin(MACHINES, slot_ms=300)
    need(venue.settles("backed_up"), "nothing is backed up")
    (venue.work / "store").rename(venue.work / "store-elsewhere")
    for name in set(venue.nodes) - {"ledger-0"}:
        with open(venue.file(name), "a") as file:
            file.write(f'\n[faults]\ncuts = [{{ from = "{name}", to = "ledger-0" }}]\n')
    requests = [venue.payment(), {"stream": "desk", "first": 1, "txs": venue.payment()["txs"]}]
    for request in requests * (os.environ.get("CONTROL") != "1"):
        line = venue.connect(venue.gateways[0])
        headers = {"Authorization": f"Bearer {venue.keys['1']}", "Content-Type": "application/json"}
        line.request("POST", "/v1/transactions", json.dumps(request), headers)
        time.sleep(1)
        line.close()

    elsewhere = venue.work / "elsewhere"
    elsewhere.mkdir()
    shutil.copy(venue.dir / "plan.json", elsewhere)
    venue.must(
        "init", venue.work / "machines.txt", "--dir", elsewhere, "--store", f"file://{venue.work}/store-elsewhere"
    )
    report = json.loads(venue.must("recover", "--dir", elsewhere, "--confirm", "--take-over", "--json"))
    time.sleep(5)
    need(venue.once("/v1/transactions", 1, venue.payment())[0] != 200, "the old venue even takes new requests")

    answers = [venue.once("/v1/transactions", 1, request) for request in requests]
    print("kept_through is", report["kept_through"], "and the old gateway answers", answers)
    return [f"the old venue acknowledged {answer}" for status, answer in answers if status == 200]


main(scenario)
