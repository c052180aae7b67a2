"""Dry runs in sessions make a gateway hold several times a broker's limit of memory.

One broker sends dry runs of one transfer each on four gRPC sessions for 5 s, and reads all the answers. Each waits
for its turn in a task of some kilobytes, and is counted as under 800 bytes.

Promise 52, and docs/brokers/api.md: one broker may make a gateway hold 256 MiB. This allows twice that. The control
sends the same transfers for real. It needs Python's grpcio.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from gateway import cluster, field, run
from gateway_scenes import IS_CONTROL, open_market, peak_mib

TRANSFER = bytes([1, 0, 0, 100, 101, 1, 1])
MESSAGE = field(1, field(3, field(4, TRANSFER) + field(17, int(not IS_CONTROL)))) * 20_000


def main():
    with cluster("--executors", 2, "--gateways", 1, "--brokers", 1) as venue:
        open_market(venue, 1)
        before, end = peak_mib(venue, "gateway-0"), time.monotonic() + 5

        def messages():
            while time.monotonic() < end:
                yield MESSAGE

        def send(_):
            options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
            with grpc.insecure_channel(venue.gateways[0].removeprefix("http://"), options) as channel:
                session = channel.stream_stream("/keelhaul.v1.Keelhaul/Session")
                while time.monotonic() < end:
                    try:
                        for _ in session(
                            messages(), metadata=[("authorization", f"Bearer {venue.keys[1]}")], timeout=30
                        ):
                            pass
                    except grpc.RpcError:
                        time.sleep(0.05)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(send, range(4)))
        report = f"one broker's sessions took {(grown := peak_mib(venue, 'gateway-0') - before)} MiB"
        if grown > 512:
            return report
        print(report)


run(main)
