"""Behind a proxy, a request that is beyond the feature level stays in doubt, and never gets `expired` (promise 31).

The gateway checks the level before the id's age, and that `malformed` is not final. So each resend has an unknown
outcome until the venue activates the level. With CONTROL=1 the id is resent with a transfer, which gets `expired`.
"""

import socket
import sys
import time
import uuid
from pathlib import Path

from launcher import Broken, call, new_id, wait_for
from scene import CASH, CONTROL, main, transfer

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "clients/python/src"))
import keelhaul  # noqa: E402


def behind_nginx(venue):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    folders = "".join(f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    server = f"server {{ listen {address}; location / {{ proxy_pass {venue.gateways[0]}; }} }}"
    (file := venue.work / "nginx.conf").write_text(
        f"daemon off; master_process off; pid pid; events {{}} http {{ access_log off; {folders} {server} }}"
    )
    venue.spawn(["nginx", "-p", venue.work, "-e", "stderr", "-c", file])
    wait_for("nginx", lambda: call(f"http://{address}", "/health")[0])
    return f"http://{address}"


def scenario(venue):
    venue.launch("--executors", 2)
    venue.fund()
    url = behind_nginx(venue)
    client = keelhaul.Client([url], venue.keys["1"], timeout=10)
    # It was made an hour ago, which only spares this script the wait.
    id = str(uuid.UUID(int=uuid.UUID(new_id()).int - (3_600_000 << 80)))
    txs = [transfer(10, 11, CASH, 1) if CONTROL else keelhaul.tx.order(10, asset=1, units=7)]
    for _ in range(5):
        try:
            client.resend(id, txs)
        except keelhaul.Refused:
            return None
        except keelhaul.OutcomeUnknown as doubt:
            last = str(doubt)
            time.sleep(1)
        else:
            raise Broken("it was applied")
    return f"an id of an hour ago is still in doubt: {last}"


main(scenario)
