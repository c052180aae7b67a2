"""With `--publish overflow`, no mirror can give the public a body of over 64 MiB, though it has signed for it.

One batch holds over a thousand large `install_rule`s. A mirror makes its answer in one piece, which passes the
budget for strangers, so its port closes the connection after the headers. A gateway gives the public only what is
published. So nobody without a key can audit past that batch.

Promises 254, 108 and 107. A correct mirror serves that body to anybody, as it does to an auditor's key.
"""

import http.client
import time
import urllib.request

from settle_scenes import CONTROL, NO_REWRITES, Venue, call, large_rule, main, need, wait_for, with_mirrors


def size_of(url, headers):
    for _ in range(3):
        try:
            return len(urllib.request.urlopen(urllib.request.Request(url, headers=headers), timeout=60).read())
        except (OSError, http.client.HTTPException) as error:
            failure = repr(error)
            time.sleep(1)
    return failure


def check(program, folder):
    # A long slot gives a slow machine the time to take them all into one batch.
    venue = Venue(program, folder / "venue").up(60_000, NO_REWRITES, shape=with_mirrors("overflow"))
    key = call(venue.gateways[0], "/v1/keys", venue.keys["0"], {"auditor": True})[1]["key"]
    rules = [{"op": "install_rule", "rule": 1, "wasm": large_rule()} for _ in range(80)]
    for _ in range(7 if CONTROL else 36):
        last = venue.submit(*rules)
    newest = wait_for(
        "the seal", lambda: int((it := venue.status().get("batch") or {}).get("last", 0)) == last and it["number"]
    )
    headers = [call(venue.gateways[0], f"/v1/batches/{number}", venue.keys["0"])[1] for number in range(1, newest + 1)]
    largest = max(headers, key=lambda it: int(it["last"]) - int(it["first"]))["number"]
    wait_for("the mirror", lambda: (venue.metric("mirror-0", "mirrored_batch") or 0) >= largest)
    url = f"{venue.nodes['mirror-0']['url']}/v1/bodies/{largest}"
    size = size_of(url, {"Authorization": f"Bearer {key}"})
    need(isinstance(size, int) and (CONTROL or size > 64 << 20), f"the auditor's key got {size}")
    if (public := size_of(url, {})) != size:
        return f"batch {largest} has {size} bytes, and the public got {public} three times"


main(check)
