"""One broker's groups with long memos make an archive take gigabytes of memory, and 25 times their size in the store.

Every setting is the default, nothing fails, and each request is within the limits. The index repeats a transaction's
`reference` and `memo` under every account that it touches, which for an `atomic` of 16 transfers is 32. The weight that
bounds a file leaves notes out, so a file that is meant to take about 50 MB takes over 600, and up to eight are made at
once.

Promise 52. In a correct system these requests, which take about 170 MB packed, cost an archive under 1 GiB, as they do
without notes. The script stops as soon as one has 2 GiB, and needs up to 4 GB of disk. With CONTROL=1 there are no
notes.
"""

import json
import random
import threading
import time
from pathlib import Path

from bulk import FIRST, must
from launcher import require, within
from scene import CASH, CONTROL, main, op, transfer

ACCOUNTS, REQUESTS, GROUPS, SENDERS = 200_000, 96, 2000, 6
MIB_MAX = 2048


def peak_mib(venue):
    statuses = (Path(f"/proc/{venue.pids[name]}/status").read_text() for name in venue.named("archive"))
    return max(int(status.partition("VmHWM:")[2].split()[0]) >> 10 for status in statuses)


def scenario(venue):
    venue.launch()
    venue.fund()
    firsts, chance = range(FIRST, FIRST + ACCOUNTS, 1000), random.Random(1)
    must(venue, 0, [op("open_accounts", first=first, count=1000, broker=3) for first in firsts])
    must(venue, 0, [op("issue", asset=CASH, first=first, count=1000, amount=10**9) for first in firsts])

    def text(length):
        return "".join(map(chr, chance.choices(range(0x20000, 0x2A000), k=length)))

    def group():
        accounts = chance.sample(range(FIRST, FIRST + ACCOUNTS), 32)
        notes = {} if CONTROL else {"reference": text(35), "memo": text(140)}
        return op("atomic", txs=[transfer(*pair, CASH, 1) for pair in zip(accounts, accounts[16:])], **notes)

    requests = ({"txs": [group() for _ in range(GROUPS)]} for _ in range(16))
    bodies = [json.dumps(request, ensure_ascii=False, separators=(",", ":")).encode() for request in requests]
    is_over, taken = threading.Event(), []

    def send(sender):
        for number in range(sender, REQUESTS, SENDERS):
            if not is_over.is_set():
                taken.append(venue.ask("/v1/transactions", 3, bodies[number % len(bodies)], gateway=sender)[0] == 200)

    def is_stored():
        status = venue.get("/v1/status")
        return len(taken) == REQUESTS and status.get("stored") == status["executed"]

    senders = [threading.Thread(target=send, args=[sender], daemon=True) for sender in range(SENDERS)]
    began = time.monotonic()
    for sender in senders:
        sender.start()
    require(within(200, lambda: peak_mib(venue) > MIB_MAX or is_stored(), 0.3), "the history was not stored")
    is_over.set()
    seen = f"an archive took {peak_mib(venue)} MiB within {time.monotonic() - began:.0f} s, for {sum(taken)} requests"
    if peak_mib(venue) > MIB_MAX:
        return seen
    print(seen)
    require(sum(taken) > REQUESTS * 0.9, "too few requests were taken")


main(scenario)
