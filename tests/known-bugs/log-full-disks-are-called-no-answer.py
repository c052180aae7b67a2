"""When something else fills the sequencers' disks, brokers get `storage_full` for a second, and then `unavailable`.

The message is "this gateway gets no answer from any sequencer", though they still warn it of their disks.

Promise 68. A correct system goes on saying `storage_full`. CONTROL=1 leaves 20 of 100 MB free, and not 3.
Needs root, to mount the disks in a namespace of its own.
"""

import ctypes
import shutil
import subprocess
import time

from log_scenes import code_of, machines, main, need, new_id

CLONE_NEWNS = 0x20000


def scenario(venue, is_control):
    need(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "cannot make a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    disks = [venue.data(f"sequencer-{index}") for index in range(3)]
    for disk in disks:
        disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "disk", disk], check=True)
    try:
        venue.begin(machines())
        for disk in disks:
            (disk / "ballast").write_bytes(bytes(shutil.disk_usage(disk).free - ((20 if is_control else 3) << 20)))
        time.sleep(5)
        answer = venue.pay(new_id())
    finally:
        subprocess.run(["umount", "--lazy", *disks], check=False)
    return None if code_of(answer) == "storage_full" else answer


main(scenario)
