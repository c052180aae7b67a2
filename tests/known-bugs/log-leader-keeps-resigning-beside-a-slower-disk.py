"""A venue serves while a majority of its sequencers is up and in touch, also if one of those has a slow disk.

One of three sequencers is down, and the other follower needs 400 ms for a sync. `Timers::quorum_timeout` allows a
follower three times the leader's OWN last sync, so a leader with a quick disk resigns at each of the follower's syncs.
Its log is the longer, so it is elected again, and so on. c30b984e mended only disks that are equally slow.

Promises 13 and 14. CONTROL=1 slows the leader's disk too, and the venue then serves. Needs `cc`.
"""

import subprocess
import time

from log_scenes import Trickle, machines, main

SLOW_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
static int sync_slowly(const char *call, int file) {
    if (!access(getenv("SLOW_IF"), F_OK)) usleep(400000);
    return ((int (*)(int))dlsym(RTLD_NEXT, call))(file);
}
int fsync(int file) { return sync_slowly("fsync", file); }
int fdatasync(int file) { return sync_slowly("fdatasync", file); }
"""


def scenario(venue, control):
    library, start = venue.work / "slow.so", venue.start
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=SLOW_DISK, text=True, check=True)

    def start_on_own_disk(names):
        for name in names:
            venue.environment.update(LD_PRELOAD=str(library), SLOW_IF=f"{venue.work}/{name}.slow")
            start([name])

    venue.start = start_on_own_disk
    venue.begin(machines())
    leader = venue.leader()
    down, slow = (name for name in venue.named("sequencer") if name != leader)
    venue.kill([down])
    time.sleep(3)
    leader, slow = (leader, slow) if venue.leader() == leader else (slow, leader)
    term = venue.metric(leader, "_term")
    with Trickle(venue, 0.2) as load:
        time.sleep(0.5)
        for name in [slow, leader] if control else [slow]:
            (venue.work / f"{name}.slow").touch()
        load.codes.clear()
        time.sleep(30)
    terms = venue.metric(leader, "_term") - term
    print(f"{terms:.0f} terms, {dict(load.codes)}")
    if load.codes["unavailable"] > load.codes["ok"]:
        return f"30 s beside one slow disk brought {terms:.0f} terms, and the answers {dict(load.codes)}"


main(scenario)
