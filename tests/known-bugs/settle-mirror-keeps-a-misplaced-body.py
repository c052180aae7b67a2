"""A mirror never checks a stored body against its header's hash, so it vouches for a file that holds another batch.

One body's file gets the bytes of its neighbour, as by a misdirected write. Its checksum is right. The mirror reads
it round and round, stays healthy, goes on signing that it has every body, and serves the wrong bytes with 200 to
whoever asks by the right hash.

Promises 252 and 108. A correct mirror fetches that body again, as it does after a flipped bit (the control).
"""

import urllib.request
from pathlib import Path

from settle_scenes import CONTROL, NO_REWRITES, TRANSFER, Venue, call, holds_within, main, need, with_mirrors


def check(program, folder):
    venue = Venue(program, folder / "venue").up(300, NO_REWRITES, shape=with_mirrors("overflow"))
    venue.fund(1000)
    for _ in range(2):
        venue.wait_final()
        venue.submit(TRANSFER)
    venue.wait_final()
    mirror = venue.nodes["mirror-0"]
    wanted = call(venue.gateways[0], "/v1/batches/1", venue.keys["0"])[1]["transactions_hash"]

    def served():
        try:
            return urllib.request.urlopen(f"{mirror['url']}/v1/bodies/1?hash={wanted}", timeout=10).read()
        except OSError:
            return None

    need(true := served(), "the mirror does not serve batch 1")
    first, second, *_ = sorted(Path(mirror["data_dir"]).rglob("body-*"))
    own = first.read_bytes()
    first.write_bytes(own[:-1] + bytes([own[-1] ^ 1]) if CONTROL else second.read_bytes())
    if not holds_within(20, lambda: served() == true):
        held = call(mirror["url"], "/v1/mirror")[1]["held"]
        return (
            f"it serves {served()} for {true}, holds all up to batch "
            f"{held}, and /health is {call(mirror['url'], '/health')[0]}"
        )


main(check)
