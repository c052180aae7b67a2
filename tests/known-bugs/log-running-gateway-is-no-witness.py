"""A venue that was put back gives out used numbers again, although a gateway that ran on remembers the later ones.

The disks and the store go back by 20 payments that had not reached the base ledger. The gateway that acknowledged them
keeps running, and the rest restart. The sequencers ask no gateway how far it has come, so the other gateway
acknowledges a payment under a used number. journal/second-histories-that-remain.md says that a memory which survives
"would be a witness".

Promises 58 and 1. A correct system refuses. CONTROL=1 leaves a resolver running too.
"""

import shutil
import signal
import time

from log_scenes import holds_within, machines, main, need, new_id


def scenario(venue, is_control):
    venue.begin(machines().replace("gateway", "gateway*2"), "--slot-ms=60000")
    time.sleep(3)
    venue.kill(venue.named("poster"))
    keepers = venue.named("sequencer", "archive")
    folders = [venue.work / "store", *map(venue.data, keepers)]
    venue.signal(keepers, signal.SIGSTOP)
    time.sleep(0.2)
    for folder in folders:
        shutil.copytree(folder, venue.work / "copy" / folder.name)
    venue.signal(keepers, signal.SIGCONT)
    need(venue.serves_within(10), "no service after the copy")
    used = [venue.pay(new_id(), 7)[1]["results"][0]["seq"] for _ in range(20)]
    spared = ["gateway-0", *venue.named("ledger"), *(venue.named("resolver") if is_control else [])]
    rest = [name for name in venue.nodes if name not in spared]
    venue.kill(rest)
    for folder in folders:
        shutil.rmtree(folder)
        shutil.copytree(venue.work / "copy" / folder.name, folder)
    venue.start(rest)
    holds_within(15, lambda: venue.pay(new_id(), 8, gateway=1)[0] == 200)
    status, answer = venue.pay(new_id(), 9, gateway=1)
    print("gateway-0:", venue.health("gateway-0"), venue.pay(new_id(), 9))
    if status == 200 and answer["results"][0]["seq"] in used:
        return f"gateway-0 acknowledged {used[0]} to {used[-1]} and still runs, but gateway-1 gives {answer}"


main(scenario)
