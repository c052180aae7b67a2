"""A Python stream that was opened with `next` jams for good if its first request is beyond the feature level.

`stream` says that a refusal for a request's contents is no doubt (promises 31 and 269). But `submit` and each `resend`
raise `OutcomeUnknown`, and all else gets `in_doubt`, with no proxy and no fault. With CONTROL=1 `next` is left out.
"""

import contextlib

from clients_scenes import CONTROL

from clients import main, python_client, transfer


def scene(venue):
    keelhaul = python_client()
    stream = keelhaul.Client(venue.gateways, venue.keys["1"]).stream("desk", next=None if CONTROL else 1)
    txs = [keelhaul.tx.order(10, asset=1, units=7)]
    with contextlib.suppress(keelhaul.Refused):
        for send in stream.submit, stream.resend, stream.resend:
            with contextlib.suppress(keelhaul.OutcomeUnknown):
                send(txs)
    try:
        stream.submit([transfer(1, 2, 1)])
    except keelhaul.Refused as refusal:
        return f"the next payment is refused: {refusal}"


main(scene)
