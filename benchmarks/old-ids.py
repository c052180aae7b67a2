#!/usr/bin/env python3
"""Says how fast a venue settles requests whose ids are too old to be taken, as brokers have them after an outage.

Under load, it sends half of a backlog of requests and holds the other half back. When all their ids are old it sends
them all, until each has its original result or is `expired`.

    benchmarks/old-ids.py target/release/keelhaul
"""

import argparse
import asyncio
import collections
import json
import multiprocessing
import random
import time
import urllib.parse
import uuid

from venue import add_load_arguments, loaded_venue

BROKERS = range(1, 7)
CONNECTIONS_EACH = 100
# An id is forgotten within this many seconds.
OLD_AFTER = 72


def make_id(made_at):
    return str(uuid.UUID(int=int(made_at * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


async def send_all(url, key, ids):
    """Sends one transfer under each id, and counts the answers. A refusal that may pass is tried again."""
    answers, address = collections.Counter(), urllib.parse.urlsplit(url)

    async def connection():
        reader, writer = await asyncio.open_connection(address.hostname, address.port)
        while ids:
            request = ids.pop()
            body = json.dumps({"id": request, "txs": [{"op": "transfer", "from": 3, "to": 4, "asset": 1, "amount": 1}]})
            head = f"POST /v1/transactions HTTP/1.1\r\nHost: venue\r\nAuthorization: Bearer {key}\r\n"
            writer.write(f"{head}Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
            answer = json.loads(await reader.readexactly(int(head.split("content-length:")[1].split()[0])))
            word = answer["error"]["code"] if "error" in answer else "replayed" if answer.get("replayed") else "new"
            answers[word] += 1
            if word in ("overloaded", "unavailable", "outcome_unknown"):
                ids.append(request)
                await asyncio.sleep(0.1)

    await asyncio.gather(*(connection() for _ in range(CONNECTIONS_EACH)))
    return answers


def send(*arguments):
    return asyncio.run(send_all(*arguments))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_load_arguments(parser)
    parser.add_argument("--requests", type=int, default=48_000)
    flags = parser.parse_args()
    with loaded_venue(flags) as venue, multiprocessing.Pool(len(BROKERS)) as pool:
        venue.start_bench("--rate", flags.rate, "--seconds", 600)
        time.sleep(10)
        gateways, keys, began = venue.cluster["gateways"], venue.cluster["keys"], time.time()
        each = flags.requests // len(BROKERS)
        backlog = {broker: [make_id(began - 10 * place / each) for place in range(each)] for broker in BROKERS}

        def send_every(step):
            work = [(gateways[it % len(gateways)], keys[str(it)], ids[::step]) for it, ids in backlog.items()]
            start = time.monotonic()
            answers = sum(pool.starmap(send, work), collections.Counter())
            return f"{dict(answers)} in {time.monotonic() - start:.1f} s"

        print("while fresh:", send_every(2), flush=True)
        time.sleep(max(0, began + OLD_AFTER - time.time()))
        print("when old:", send_every(1))


if __name__ == "__main__":
    main()
