"""A malformed body of 25 KB makes a gateway hold about 650 MiB, and stand still while it is thrown away.

The body is `POST /v1/submissions` under gzip: 1,000 requests, each of 8,000 transactions that are `{}`. One broker
sends it once. Then six brokers send it for 10 s, while another makes 20 transfers a second.

Promise 52, and docs/brokers/api.md: one broker may make a gateway hold 256 MiB. This allows twice that, and 1,200
MiB for six, who share one pool. The control's body is as long, but padded with spaces.
"""

import gzip
import time
from concurrent.futures import ThreadPoolExecutor

from gateway import call, cluster, run
from gateway_scenes import IS_CONTROL, open_market, payments, peak_mib

REQUEST = b'{"txs":[{}' + (b"   " if IS_CONTROL else b",{}") * 7999 + b"]}"
BODY = gzip.compress(b'{"requests":[' + b",".join([REQUEST] * 1000) + b"]}")


def main():
    with cluster("--executors", 2, "--gateways", 1, "--brokers", 7) as venue:
        open_market(venue, 7)
        before, wrong = peak_mib(venue, "gateway-0"), []

        def send(broker, seconds):
            end = time.monotonic() + seconds
            while call(
                venue.gateways[0],
                "/v1/submissions",
                venue.keys[broker],
                BODY,
                headers={"Content-Encoding": "gzip"},
                timeout=30,
            ):
                if time.monotonic() > end:
                    return

        send(1, 0)
        if (grown := peak_mib(venue, "gateway-0") - before) > 512:
            wrong.append(f"one call of {len(BODY)} bytes took {grown} MiB")
        with payments(venue, 7) as seen, ThreadPoolExecutor(6) as pool:
            list(pool.map(send, range(1, 7), [10] * 6))
        grown = peak_mib(venue, "gateway-0") - before
        print(f"six brokers took {grown} MiB; the seventh:", seen)
        if grown > 1200:
            wrong.append(
                f"six brokers took {grown} MiB, and another's transfers "
                f"got {seen['outcomes']} within {seen['longest']} s"
            )
        return "; ".join(wrong)


run(main)
