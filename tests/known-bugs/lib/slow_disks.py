"""What the scripts about a sequencer's disk share. Needs `cc`."""

import subprocess

MACHINES = """\
127.0.0.1 gateway resolver*2 executor*2 archive*3 poster referee
127.0.1.[1-3] sequencer
127.0.2.[1-3] ledger
"""
LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
#define IS_SLOW !access(getenv("SLOW_IF"), F_OK)
static int sync_slowly(const char *call, int file) {
    DELAY;
    return ((int (*)(int))dlsym(RTLD_NEXT, call))(file);
}
int fsync(int file) { return sync_slowly("fsync", file); }
int fdatasync(int file) { return sync_slowly("fdatasync", file); }
"""
HUNG = "while (IS_SLOW) usleep(100000)"


def begin(venue, delay, *flags):
    """A funded venue, each of whose sequencers runs this statement of C before a sync."""
    library = venue.work / "slow.so"
    command = ["cc", "-shared", "-fPIC", f"-DDELAY={delay}", "-o", library, "-xc", "-"]
    subprocess.run(command, input=LIBRARY, text=True, check=True)
    for name in (f"sequencer-{index}" for index in range(3)):
        venue.environments[name] = {"LD_PRELOAD": str(library), "SLOW_IF": f"{venue.work}/{name}.slow"}
    venue.deploy(MACHINES, "--store", f"file://{venue.work}/store", *flags)
    venue.fund()


def spoil(venue, name):
    (venue.work / f"{name}.slow").touch()
