"""A folder store uses up its disk's inodes, so the nodes that share the disk hang, and nothing says that a disk is
full.

A quiet venue's store keeps many small files for good. Its reserve, and the nodes' own, count only bytes. Here the
disk has few inodes and plenty of bytes. The ledgers hang, and brokers get `unavailable`, with a text about leases
and recoveries.

Promise 68, and docs/brokers/history.md ("so that the nodes' own files keep their room"). A correct system goes on
trading or says `storage_full`. CONTROL=1 has inodes enough. Needs the right to mount, as in `unshare --mount`.
"""

import os
import subprocess
import time

from outside_scenes import CONTROL, Trickle, need
from store import main


def scenario(venue):
    venue.dir.mkdir()
    options = f"size=600m,mode=700,nr_inodes={100_000 if CONTROL else 1000}"
    need(subprocess.run(["mount", "-t", "tmpfs", "-o", options, "none", venue.dir]).returncode == 0, "it cannot mount")
    try:
        venue.begin()
        with Trickle(venue):
            time.sleep(40)
        with Trickle(venue) as last:
            time.sleep(5)
        disk = os.statvfs(venue.dir)
    finally:
        venue.stop()
        subprocess.run(["umount", "--lazy", venue.dir])
    if set(last.codes) <= {"ok", "storage_full"}:
        return []
    return [
        f"with {disk.f_favail} inodes and {disk.f_bavail * disk.f_frsize >> 20} "
        f"MiB free, payments got {last}: {venue.last_answer}"
    ]


main(scenario)
