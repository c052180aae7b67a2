"""Once a sequencer's disk has hung for longer than `excuse_ms`, the other two can restart with no operator.

A leader whose disk hangs leads on while both followers answer (`Election::cause_to_resign`), until 16 MiB wait for its
disk. A leader is never excused. When a healthy follower then restarts, the leader resigns (c30b984e) and blocks on its
disk, and the follower waits for it for ever. Two whole, running sequencers serve nothing.

Promises 13, 14 and 258. CONTROL=1 hangs a follower's disk instead. Needs `cc`.
"""

import subprocess
import time

from log_scenes import machines, main, need

SLOW_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
static int sync_slowly(const char *call, int file) {
    while (!access(getenv("SLOW_IF"), F_OK)) usleep(100000);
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
    settings = ["excuse_ms=5000", "election_ms=600", "patience_ms=600"]  # Busy cores must cause no election.
    venue.begin(machines(), *(f"--set=sequencer.{it}" for it in settings))
    leader = venue.leader()
    restarted, other = (name for name in venue.named("sequencer") if name != leader)
    (venue.work / f"{other if control else leader}.slow").touch()
    for _ in range(20):
        need(venue.serves_within(10), "the venue does not serve beside a hung disk")
        time.sleep(1)
    need(venue.is_healthy(restarted), "the follower is not healthy")
    print(leader, venue.health(leader))
    venue.kill([restarted])
    time.sleep(2)
    venue.start([restarted])
    if not venue.serves_within(30):
        return f"30 s after a healthy follower's restart, a payment gets {venue.last}"


main(scenario)
