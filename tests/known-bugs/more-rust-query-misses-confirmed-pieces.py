"""The Rust client's query misses pieces that it has just reported as confirmed, if the rest of their request
failed.

A request goes in pieces, and the line to its gateway is lost after the first. The failure gives that piece's
results. The client's other gateway is cut off, with a resolver. The client notes what it has seen only when a whole
request succeeds, so it takes that one's old balance.

Promises 71 and 10. A correct client gives a balance with the piece, or fails. CONTROL=1 uses Python's client.
KEELHAUL_RUST_DRIVER names a program that works the Rust client by the commands in
crates/cli/tests/clients/driver.rs.
"""

import os
import sys
import time

from clients_scenes import CONTROL
from gateway_scenes import cut

from clients import FUNDS, Driver, Proxy, SetUp, main

PIECE_MAX = 2500


def scene(venue):
    command = (
        [sys.executable, "-B", "clients/python/tests/driver.py"] if CONTROL else [os.environ["KEELHAUL_RUST_DRIVER"]]
    )
    venue.set_rule()
    site = ["gateway-1", "resolver-1"]
    cut(venue, site, [name for name in venue.nodes if name not in site])
    time.sleep(5)
    line = Proxy(venue.gateways[0])

    # A second piece is sent only once the first is confirmed.
    def lose_second_answer(_):
        line.loses_answers = line.loses_answers or venue.received(3) > PIECE_MAX

    line.on_answer = lose_second_answer
    client = Driver(venue, command, venue.cluster_file("client.json", [line.url, venue.gateways[1]]), timeout=6)
    outcome = client.ask("submit - 2 3" + " 1" * 8000)
    if not line.loses_answers or outcome.split()[0] not in ("unknown", "partly"):
        raise SetUp(f"the request did not fail after a piece: {outcome[:100]}")
    balance = client.ask("balance 3")
    print(outcome, balance, sep="\n")
    if balance == str(FUNDS):
        return f"after `{outcome}`, the client reads a balance with none of its payments"


main(scene, "--gateways", "2")
