"""At level 4, a request with a misplaced `set_date` is partly applied if it is also large.

A correct system calls a request whose `set_date` is not first `malformed`, and adds nothing. But if it has over 32,000
steps, the gateway says `too_large` first. The client then sends the first piece, which shows the venue the whole
request, and that is applied. Only the piece with the `set_date` is `malformed`. So the payments before it are made, and
the date does not move.

With CONTROL=1 the request has 31,000 steps.
"""

import sys

from client_programs import PYTHON_CLIENT
from scene import CASH, CONTROL, main, op, transfer

sys.path.insert(0, PYTHON_CLIENT)
import keelhaul  # noqa: E402


def scenario(venue):
    venue.launch("--executors", 2)
    venue.fund()
    fund = op("list_asset", asset=2, symbol="FUND", kind="fund", cash=CASH, issuer=21, price=10**6)
    venue.must(0, [op("set_date", date="2027-01-04"), op("set_feature_level", level=4), fund])
    ranges = [op("pay_holders", asset=2, first=1000 * it, count=1000) for it in range(31 if CONTROL else 33)]
    client = keelhaul.Client(venue.gateways, venue.keys["0"])
    before = client.query([11], latest=True)[11, CASH]
    try:
        said = client.submit([transfer(10, 11, CASH, 500), *ranges, op("set_date", date="2027-01-05")])[0]
    except keelhaul.Error as failure:
        said = failure
    if paid := client.query([11], latest=True)[11, CASH] - before:
        return f"it paid {paid}, and the client said: {said}"


main(scenario)
