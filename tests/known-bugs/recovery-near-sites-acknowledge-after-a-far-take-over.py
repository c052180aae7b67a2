"""The old generation's last answer comes before `recover --confirm` ends (promises 79 and 65).

Both near sites are cut off from the far one and from the store, but run on. The operator follows "Both near sites are
lost". Their two ledgers are a majority of the old base ledger, and renew the old lease without end, also after the
network has healed. There is no copy of the store and no frozen machine, which are docs/limits.md's two exceptions;
recovery-cases.md does warn of it. CONTROL=1 leaves them the store.
"""

import shutil
import signal
import time

from launcher import require
from scene import CONTROL
from sites import EAST, FAR, FAR2, FAR3, WEST, Brokers, main


def machines(first, second, sites):
    roles = "gateway sequencer resolver executor archive ledger poster"
    return (
        f"{first} site={sites[0]} {roles} referee\n{second} site={sites[1]} "
        f"{roles}\n{FAR} site=far sequencer archive ledger\n"
    )


def scenario(venue):
    venue.begin_alone(machines(EAST, WEST, ("east", "west")), slot_ms=1000)
    venue.fund()
    brokers = Brokers(venue, 0.2)
    brokers.start()
    time.sleep(3)
    venue.partition([EAST, WEST], [FAR, FAR2, FAR3])
    for host in () if CONTROL else (EAST, WEST):
        venue.link_store(host, None)
    [venue.pids.pop(it) for it in venue.on(EAST, WEST)]

    venue.operator_host, [survivor] = FAR, venue.on(FAR, roles=["ledger"])
    venue.kill(*venue.on(FAR), how=signal.SIGTERM)
    require(venue.try_init(machines(FAR2, FAR3, ("far", "far"))).returncode == 0, "init failed")
    for name in set(venue.named("ledger")) - {survivor}:
        shutil.copytree(venue.folder(survivor) / "disk", venue.folder(name) / "disk")
    venue.run_alone(*venue.named("ledger"))
    venue.wait_healthy(*venue.named("ledger"))
    for name in venue.on(FAR, roles=["sequencer", "archive"]):
        shutil.move(venue.folder(name), venue.dir / f"rescued-{name}")
    status, report, error = venue.recover("--confirm", "--take-over", *["--accept-lost-ledger-entries"] * CONTROL)
    require(status == 0, error)
    ended = time.monotonic()
    venue.start_recovered()
    venue.wait_healthy()
    venue.partition()
    venue.pay_for(25)
    brokers.stop()
    if late := [it for it in brokers.acks() if it["sent"] > ended]:
        return (
            f"the old venue acknowledged {len(late)} requests up to "
            f"{late[-1]['at'] - ended:.0f} s after the recovery, with a lease of "
            f"10 s, up to seq {late[-1]['answer']['results'][-1]['seq']}. It kept "
            f"{report['kept_through']}, and the new venue is at "
            f"{venue.stage('sequenced')}"
        )


main(scenario)
