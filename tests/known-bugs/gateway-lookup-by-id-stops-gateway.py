"""`GET /v1/requests/ID` of a large request gets no answer, and stops the gateway for seconds.

The venue funds a million accounts with eight assets, in one request of 8,000 `issue`s. It then looks that id up,
once on each of four connections, while a broker makes 20 transfers a second.

Promises 18 and 32: each lookup is answered within 5 s. And 15 and 21: the broker is served in time. This accepts
entries or any error with a code, and a wait of up to 1 s. The control looks up a request of one `issue`.
"""

import http.client
import time

from gateway import SetupFailed, call, cluster, new_id, run
from gateway_scenes import IS_CONTROL, open_market, payments, peak_mib

FIRSTS, ASSETS = range(10**6, 2 * 10**6, 1000), range(10, 18)


def look_up(venue, request_id):
    connection = http.client.HTTPConnection(venue.gateways[0].removeprefix("http://"), timeout=30)
    try:
        connection.request("GET", f"/v1/requests/{request_id}", headers={"Authorization": f"Bearer {venue.keys[0]}"})
        answer = connection.getresponse()
        while answer.read(1 << 20):
            pass
        return "a broken answer" if answer.length else answer.status
    except (OSError, http.client.HTTPException) as error:
        return type(error).__name__


def main():
    with cluster("--executors", 2, "--gateways", 1, "--brokers", 1) as venue:
        open_market(venue, 1)
        venue.submit(
            [{"op": "open_accounts", "first": first, "count": 1000, "broker": 2} for first in FIRSTS]
            + [{"op": "list_asset", "asset": asset, "symbol": f"C{asset}", "kind": "cash"} for asset in ASSETS]
        )
        issues = [
            {"op": "issue", "asset": asset, "first": first, "count": 1000, "amount": 10**6}
            for asset in ASSETS
            for first in FIRSTS
        ]
        large, small = {"id": new_id(), "txs": issues}, {"id": new_id(), "txs": issues[:1]}
        if any(call(venue.gateways[0], "/v1/transactions", venue.keys[0], body)[0] != 200 for body in (small, large)):
            raise SetupFailed("the accounts were not funded")
        time.sleep(15)

        with payments(venue, 1) as seen:
            answers = [look_up(venue, (small if IS_CONTROL else large)["id"]) for _ in range(4)]
        report = (
            f"the lookups got {answers}, the gateway took {peak_mib(venue, 'gateway-0')} MiB, and the broker saw {seen}"
        )
        if seen["failed"] or seen["longest"] > 1 or not all(isinstance(answer, int) for answer in answers):
            return report
        print(report)


run(main)
