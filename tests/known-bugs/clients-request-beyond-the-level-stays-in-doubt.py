"""Behind a proxy, a request that is beyond the feature level stays in doubt, and never gets `expired` (promise 31).

The gateway checks the level before the id's age, and that `malformed` is not final. So each resend has an unknown
outcome until the venue activates the level. With CONTROL=1 the id is resent with a transfer, which gets `expired`.
"""

import time
import uuid

from clients_scenes import CONTROL, nginx

from clients import SetUp, main, new_id, python_client, transfer


def scene(venue):
    keelhaul = python_client()
    url = nginx(venue, f"location / {{ proxy_pass {venue.gateways[0]}; }}")
    client = keelhaul.Client([url], venue.keys["1"], timeout=10)
    # It was made an hour ago, which only spares this script the wait.
    id = str(uuid.UUID(int=uuid.UUID(new_id()).int - (3_600_000 << 80)))
    txs = [transfer(1, 2, 1) if CONTROL else keelhaul.tx.order(10, asset=1, units=7)]
    for _ in range(5):
        try:
            client.resend(id, txs)
        except keelhaul.Refused:
            return None
        except keelhaul.OutcomeUnknown as doubt:
            last = str(doubt)
            time.sleep(1)
        else:
            raise SetUp("it was applied")
    return f"an id of an hour ago is still in doubt: {last}"


main(scene)
