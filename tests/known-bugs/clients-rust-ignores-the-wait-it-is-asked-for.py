"""The Rust client, and so each command, sends again every half second when the venue asks it to wait for minutes.

Promise 267: a client "waits out overload for as long as asked", and the Rust client "keeps the same promises". A
correct one is refused once in 5 s. With CONTROL=1 the Python client sends the payment.
"""

import contextlib

from clients_scenes import CONTROL

from clients import Proxy, SetUp, main, python_client, transfer, wait_for


def scene(venue):
    keelhaul, pay = python_client(), lambda txs: venue.call("/v1/transactions", {"txs": txs}, 1)[1]
    venue.as_venue({"op": "open_accounts", "first": 2000, "count": 1000, "broker": 1})
    pay([transfer(1, account, 1) for account in range(2000, 3000)])
    asked = wait_for("a refusal", lambda: pay([transfer(1, 2, 1)]).get("error", {}).get("retry_after_ms")) // 1000
    proxy, refusals = Proxy(venue.gateways[0]), []
    proxy.on_answer = lambda data: refusals.append(data.count(b"overloaded"))
    if CONTROL:
        with contextlib.suppress(keelhaul.Refused):
            keelhaul.Client([proxy.url], venue.keys["1"], timeout=5).submit([transfer(1, 2, 1)])
    else:
        words = "transfer --from 1 --to 2 --asset 1 --amount 1 --as 1 --timeout 5".split()
        venue.run(*words, cluster=venue.cluster_file("counted.json", [proxy.url]))
    if asked < 60 or not sum(refusals):
        raise SetUp("the broker is not far over its share")
    if sum(refusals) > 2:
        return f"asked to wait {asked} s, it was refused {sum(refusals)} times in 5 s"


main(scene, "--gateways", "1", "--set", "gateway.broker_new_entries_max=300")
