"""At level 4, a stream whose request has a misplaced `set_date` can stay in doubt for good (promises 269 and 31).

A program of the venue's sends a transfer and a `set_date` in one request, as it could before level 4, while a gateway
is paused. A correct system ends that request as `malformed`, at the latest when it is resent, and the stream goes on.
But this refusal is never `final`, and a stream's numbers do not expire. So every `resend` is `OutcomeUnknown` on a
healthy venue, and the stream refuses all else with `in_doubt`. It needs no fault if the stream was opened with `next=`,
as the guide says to do after a crash.

With CONTROL=1 the request is malformed by a wrong date, in the right place.
"""

import sys
import time
from signal import SIGCONT, SIGSTOP

from client_programs import PYTHON_CLIENT
from launcher import require
from scene import CASH, CONTROL, main, op, transfer

sys.path.insert(0, PYTHON_CLIENT)
import keelhaul  # noqa: E402


def outcome(call, txs):
    try:
        return call(txs)
    except keelhaul.Error as failure:
        return failure


def scenario(venue):
    venue.launch("--executors", 2)
    venue.fund()
    venue.must(0, [op("set_date", date="2027-01-04"), op("set_feature_level", level=4)])
    payment = transfer(10, 11, CASH, 1)
    txs = [op("set_date", date="2027-02-30"), payment] if CONTROL else [payment, op("set_date", date="2027-01-05")]
    stream = keelhaul.Client(venue.gateways, venue.keys["0"], timeout=3).stream("desk")
    # One of the two is the gateway that the client begins with.
    for name in venue.named("gateway"):
        if not stream.in_doubt:
            venue.signal(name, SIGSTOP)
            require(isinstance(outcome(stream.submit, txs), keelhaul.Error), "it was applied")
            venue.signal(name, SIGCONT)
    # That is longer than an id could stay in doubt.
    deadline = time.monotonic() + 80
    while stream.in_doubt and time.monotonic() < deadline:
        time.sleep(2)
        last = outcome(stream.resend, txs)
    if stream.in_doubt:
        require(venue.serves_within(5), "the venue does not serve")
        return f"after 80 s a resend still gets '{last}', and the next payment '{outcome(stream.submit, [payment])}'"
    stream.submit([payment])


main(scenario)
