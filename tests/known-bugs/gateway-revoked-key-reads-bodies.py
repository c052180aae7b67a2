"""A revoked auditor's key goes on reading new, unpublished transactions at a gateway that is cut off from the
resolvers.

The venue publishes no bodies. gateway-1 is cut off from the resolvers, and an auditor's key is revoked at
gateway-0. A broker then makes a payment, and the revoked key fetches its batch from gateway-1, with `GET
/v1/bodies/N`.

docs/operators/security.md: such a gateway "shows no balance and no transaction". Promises 82 and 240. A correct
gateway refuses, as it does the log and the feed. The control leaves out the cut.
"""

import time

from gateway import SetupFailed, call, cluster, run, varint
from gateway_scenes import IS_CONTROL, cut, open_market

AMOUNT = 777_777_777


def main():
    with cluster("--executors", 2, "--brokers", 1, "--slot-ms", 1200, "--mirrors", 3, "--publish", "never") as venue:
        first, second = venue.gateways
        open_market(venue, 1)
        status, key = call(first, "/v1/keys", venue.keys[0], {"auditor": True})
        if status != 200:
            raise SetupFailed("no key was made")
        if not IS_CONTROL:
            cut(venue, ["gateway-1"], ["resolver-0", "resolver-1"])
        time.sleep(4)
        if call(first, f"/v1/keys/{key['id']}", venue.keys[0], method="DELETE")[0] != 200:
            raise SetupFailed("the revocation was not confirmed")

        time.sleep(5)
        seq = venue.submit([{"op": "transfer", "from": 100, "to": 101, "asset": 1, "amount": AMOUNT}], broker=1)[0][
            "seq"
        ]
        for _ in range(40):
            time.sleep(1)
            batch = call(first, f"/v1/transactions/{seq}", venue.keys[0])[1].get("batch")
            if batch and call(first, f"/v1/bodies/{batch}", venue.keys[0])[0] == 200:
                break
        else:
            raise SetupFailed("the batch was not anchored")
        time.sleep(1)
        print("with no key:", call(second, f"/v1/bodies/{batch}")[0])
        status, body = call(second, f"/v1/bodies/{batch}", key["key"])
        print("with the revoked key:", status, body)
        if status == 200 and varint(AMOUNT) in body:
            return (
                f"a revoked key was given transaction {seq}, which is "
                f"unpublished and came 5 s after the revocation was confirmed"
            )


run(main)
