#!/usr/bin/env python3
"""Promises 1, 3 and 58: only one process counts under a sequencer's name, so a partition gives no second history.

Five sequencers, A to E, with default settings. No disk is put back or emptied, and nobody runs `resume`.
1. D and E are cut off for a minute, and so excused.
2. B is cut off from A and C. D is started again elsewhere, from a copy of its folder (D2), and joins on B's word alone.
3. The first D and E return to A and C, which readmit them. None of these four has heard of D2.
4. A follower (A or C) ends up on B's side. B, it and D2 are a majority, and so are the other one, the first D and E.
CONTROL=1 never starts D2. Each process drops what it sends across the partition, by its own `[faults]`.
"""

import shutil
import signal
import threading
import time
from typing import Any

from launcher import code_of, new_id, require, wait_for, within
from scene import CASH, CONTROL, main, transfer

MACHINES = """127.0.0.1 gateway poster sequencer resolver executor executor archive ledger
127.0.0.2 gateway sequencer resolver executor executor archive
127.0.0.3 sequencer
127.0.0.4 sequencer
127.0.0.5 sequencer
"""
A, B, C, D, E = SEQUENCERS = [f"sequencer-{it}" for it in range(5)]
BESIDE_B = ["gateway-1", "resolver-1", "executor-2", "executor-3", "archive-1"]
OLD, NEW = "127.0.0.4:", "127.0.0.14:"


def between(some: Any, others: Any) -> Any:
    return [link for a in some for b in others for link in [(a, b), (b, a)]]


def scenario(venue: Any) -> Any:
    def rest(*names: str) -> Any:
        return [it for it in venue.nodes if it not in names]

    def find_d2(*names: str) -> Any:
        for name in names:
            venue.edit_config(name, lambda text: text.replace(OLD, NEW))

    def let_d2_reach(*names: str) -> Any:
        cuts = ", ".join(f'{{ from = "{D}", to = "{it}" }}' for it in rest(D, *names))
        (draft := venue.work / "twin.draft").write_text(f"{twin_file}\n[faults]\ncuts = [{cuts}]\n")
        draft.replace(venue.work / "twin.toml")

    def first_d_misses(*names: str) -> Any:
        return [(D, it) for it in names]

    venue.deploy(MACHINES, "--store", f"file://{venue.work}/store", "--slot-ms", 1000)
    venue.fund()
    twin_file, log = venue.config(D).read_text().replace(OLD, NEW), venue.work / "twin.log"
    venue.cut(between([D, E], rest(D, E)))
    wait_for("two excuses", lambda: all(venue.metric(it, "log_excused_voters") == 2 for it in (A, B, C)), 90)
    require(venue.serves_within(10), "three do not serve")

    venue.cut(between([B], [A, C, E]) + between([D, E], [A, C]) + first_d_misses(*rest(D)))
    find_d2(B, *BESIDE_B)
    time.sleep(2)
    venue.signal(D, signal.SIGSTOP)
    shutil.copytree(venue.data(D), venue.work / "twin.data")
    venue.signal(D, signal.SIGCONT)
    let_d2_reach(B, *BESIDE_B)
    if not CONTROL:
        venue.spawn([venue.program, "node", "--config", venue.work / "twin.toml", "--log-file", log])
        print("D2 joins on B's word:", within(8, lambda: log.exists() and "voting again" in log.read_text()))

    venue.cut(between([B], [A, C, E]) + first_d_misses(B, *BESIDE_B))
    if not venue.serves_within(15):
        return print("nobody was readmitted")
    time.sleep(2)

    mover = A if venue.leader() == C else C
    far = [B, mover, *BESIDE_B]
    apart = between(far, rest(D, *far)) + first_d_misses(*far)
    venue.cut([*apart, (mover, D), (mover, B), (B, mover)])
    time.sleep(1.5)
    find_d2(mover)
    let_d2_reach(*far)
    time.sleep(2.5)  # D2 calls it, and so its link to D now leads there.
    venue.cut(apart)
    acks: list[dict[str, Any]] = [{}, {}]
    said: list[Any] = [None, None]

    def pay(gateway: int) -> Any:
        end = time.monotonic() + 8
        while time.monotonic() < end:
            body = {"id": new_id(), "txs": [transfer(10, (11, 20)[gateway], CASH, 6 * 10**14)]}
            said[gateway] = venue.once("/v1/transactions", 1, body, gateway)
            if said[gateway][0] == 200:
                result = said[gateway][1]["results"][0]
                acks[gateway][result["seq"]] = (body["id"], result["status"])
            time.sleep(0.3)

    payers = [threading.Thread(target=pay, args=(it,)) for it in (0, 1)]
    for payer in payers:
        payer.start()
    for payer in payers:
        payer.join()
    print("leaders:", [it for it in SEQUENCERS if venue.metric(it, "leader")], "last answers:", said)
    twice = sorted(set(acks[0]) & set(acks[1]), key=int)
    if not twice:
        return None
    venue.kill(D)
    find_d2(*rest(D))
    venue.cut([])
    let_d2_reach(*venue.nodes)
    time.sleep(10)
    print("after the heal, payments:", [venue.submit(2, [transfer(20, 21, CASH, 1)], it) for it in (0, 1)])
    for gateway in (0, 1):
        print("look-ups:", [code_of(venue.once(f"/v1/requests/{it[twice[0]][0]}", 1, None, gateway)) for it in acks])
    print("ended:", [it for it in rest(D) if not venue.is_up(it)])
    return f"{len(twice)} numbers were acknowledged twice; {twice[0]} for {acks[0][twice[0]]} and {acks[1][twice[0]]}"


main(scenario)
