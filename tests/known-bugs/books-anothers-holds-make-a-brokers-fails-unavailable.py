"""One broker's holds make another's list of fails `unavailable`, and each try takes gigabytes of every archive.

Every setting is the default, nothing fails, and each request is within the limits. Broker 2 makes an instruction
against an account of broker 1, which does not match it. It holds and releases it 20,000,000 times, which takes under a
minute. The day is closed, and broker 1 asks for one line of what was open at the close. To find a `reference`, an
archive loads all the steps of the instruction, and the gateway, which gets no quick answer, asks the other archives
too. The holds stay in the history, so every later try fares the same. An instruction's history with `limit=1` costs as
much.

Promise 52. In a correct system broker 1 gets its line, at the cost of a few MiB. With CONTROL=1 the same number of
holds is spread over 8,000 instructions.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bulk import must
from launcher import code_of, require, within
from scene import CASH, CONTROL, main, op

DAY, REQUESTS, HOLDS = "2030-01-02", 2500, 8000
GROWTH_MIB_MAX = 512


def peaks_mib(venue):
    statuses = (Path(f"/proc/{venue.pids[name]}/status").read_text() for name in venue.named("archive"))
    return [int(status.partition("VmHWM:")[2].split()[0]) >> 10 for status in statuses]


def scenario(venue):
    venue.launch()
    venue.fund()
    must(venue, 0, [op("set_date", date=DAY)])
    venue.client("activate", 4)
    must(venue, 0, [op("list_asset", asset=2, symbol="F", kind="fund", cash=CASH, issuer=10, price=10**6)])
    ids = [{"seller": 20, "buyer": 10, "ref": 1 + number} for number in range(HOLDS if CONTROL else 1)]
    must(venue, 2, [op("instruct", **it, asset=2, quantity=1, cash_amount=1, settle_date=DAY) for it in ids])
    holds = [op("set_hold", **ids[number % len(ids)], held=bool(number % 2)) for number in range(HOLDS)]
    body = json.dumps({"txs": holds}, separators=(",", ":")).encode()
    with ThreadPoolExecutor(4) as pool:
        taken = pool.map(lambda it: venue.ask("/v1/transactions", 2, body, gateway=it)[0] == 200, range(REQUESTS))
        require(sum(taken) > REQUESTS * 0.9, "too few requests were taken")
    venue.client("close-day", DAY, "--confirm")
    last = int(venue.get("/v1/status")["executed"])
    require(within(150, lambda: int(venue.get("/v1/status")["stored"]) >= last, 1), "the history was not stored")

    before, codes = peaks_mib(venue), []
    for _ in range(3):
        time.sleep(5)
        codes.append(code_of(venue.once(f"/v1/instructions?date={DAY}&limit=1", 1)))
    after = peaks_mib(venue)
    seen = f"broker 1's three tries got {codes}, and the archives went from {before} MiB to {after}"
    if set(codes) == {"unavailable"} or max(now - then for then, now in zip(before, after)) > GROWTH_MIB_MAX:
        return seen
    print(seen)
    require(set(codes) == {"ok"}, "the list was not always given")


main(scenario)
