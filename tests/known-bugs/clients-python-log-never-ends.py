"""The Python client's `log()` does not end while other brokers trade (promises 40 and 71).

It is to give a broker's entries "from `first` to the end of the log", but stops only at a page that does not move,
which needs a moment without any transaction. A correct client returns a quiet broker's few entries within seconds.
With CONTROL=1 the other broker stops trading first.
"""

import sys
import threading
import time

from clients_scenes import CONTROL

from clients import Proxy, SetUp, main, python_client

TRADER = """
import asyncio, sys
sys.path.insert(0, "clients/python/src")
from keelhaul import AsyncClient, tx
async def trade():
    client = AsyncClient.from_cluster_file(sys.argv[1], broker=1)
    for _ in range(100_000):
        asyncio.create_task(client.submit([tx.transfer(1, 2, asset=1, amount=1)]))
        await asyncio.sleep(0.001)
asyncio.run(trade())
"""


def scene(venue):
    # The reader is 40 ms from its gateway.
    quiet = python_client().Client([Proxy(venue.gateways[0], 0.02).url], venue.keys["2"])
    trader = venue.spawn([sys.executable, "-B", "-c", TRADER, venue.file])
    time.sleep(3)
    if trader.poll() is not None or not venue.received(2):
        raise SetUp("the other broker does not trade")
    if CONTROL:
        trader.terminate()
    # Now and then a call meets a lull, so there are several.
    for _ in range(5):
        before, entries = quiet.status().executed, []
        reader = threading.Thread(target=entries.extend, args=(quiet.log(),), daemon=True)
        reader.start()
        reader.join(15)
        if reader.is_alive():
            rate = (quiet.status().executed - before) // 15
            return (
                f"log() gave broker 2's {len(entries)} entries, and has "
                f"not ended after 15 s beside {rate} transactions a second"
            )


main(scene)
