"""`recover` drops an acknowledged payment, calls the damaged log whole, and says that nothing was lost.

One sequencer is a moment behind as the venue dies. The archives' disks and the leader's are lost, and the third log's
last write is damaged. Both folders that are left are truly as their nodes last left them, so the operator
gives `--folders current`. The keys stay, and no broker is told to reconcile.

A correct system keeps the payment, refuses, or says that it may have lost something (promises 63, 76 and 93).
"""

import os
import signal
from pathlib import Path

from scene import NO_REWRITES, leader, main, need
from store import sources


def contents(folder):
    return {path: path.read_bytes() for path in Path(folder).rglob("*") if path.is_file()}


def scenario(venue):
    venue.begin(NO_REWRITES)
    venue.pay()
    venue.settle()
    first = leader(venue)
    second, third = (name for name in venue.named("sequencer") if name != first)
    venue.kill(*venue.named("archive", "clerk"))
    os.kill(venue.pids[second], signal.SIGSTOP)
    before = contents(venue.nodes[third]["data_dir"])
    _, paid = venue.pay()
    for pid in venue.pids.values():
        os.kill(pid, signal.SIGSTOP)
    venue.stop()
    venue.empty(first, *venue.named("archive"))

    after = contents(venue.nodes[third]["data_dir"])
    changed = [path for path in before if path in after and before[path] != after[path]]
    log = max(need(changed, "no file of the log changed"), key=lambda path: len(after[path]))
    written = [at for at, (old, new) in enumerate(zip(before[log], after[log])) if old != new]
    whole, start = after[log], need(written, "the log only grew")[0]
    damages = {
        "a flipped bit": whole[:start] + bytes([whole[start] ^ 1]) + whole[start + 1 :],
        "a block of rubbish": whole[:start] + os.urandom(4096) + whole[start + 4096 :],
        "a file cut short": whole[: start + 5],
    }
    wrong = []
    for damage, data in ({"no damage": whole} if os.environ.get("CONTROL") else damages).items():
        log.write_bytes(data)
        status, report, errors = venue.recover("--folders", "current")
        need(report, f"recover gave no report: {errors}")
        said = {name: report.get(name) for name in ("kept_through", "may_have_lost", "refusal")}
        print(f"{damage}: acknowledged {paid}; exit {status}; {said}; {sources(report, f'data/{third}')}")
        if status == 0 and report["kept_through"] < paid and report["may_have_lost"] == "nothing":
            wrong.append(f"after {damage}, transaction {paid} is gone and recover says that nothing was lost")
    return wrong


main(scenario)
