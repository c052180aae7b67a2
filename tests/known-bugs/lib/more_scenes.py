"""What the more-*.py scripts add to store.py and scene.py."""

import base64
import json
import os
import subprocess

from scene import NO_REWRITES, ask_ledger, on_cluster, on_ledger, run, set_faults, transfer  # noqa: F401
from settle import large_rule
from store import call, code_of, main, need, new_id, wait_for, within  # noqa: F401

CONTROL = os.environ.get("CONTROL") == "1"


def must(venue, broker, *txs, **more):
    """Gives the results, which must all be `ok`."""
    status, answer = venue.ask("/v1/transactions", broker, {"id": new_id(), "txs": list(txs), **more})
    need(
        status == 200 and all(it["status"] == "ok" for it in answer["results"]),
        f"a request failed: {str(answer)[:300]}",
    )
    return answer["results"]


def balance(venue, account, asset=1):
    status, answer = venue.ask("/v1/query", 0, {"accounts": [account]})
    need(status == 200, f"a query failed: {answer}")
    return int(answer["accounts"][0]["balances"].get(str(asset), 0))


def fill_entries(venue, count):
    """Sends what the base ledger needs so many slots to carry."""
    for _ in range(count // 5):
        txs = [{"op": "install_rule", "rule": 9, "wasm": large_rule()} for _ in range(20)]
        status, answer = venue.ask("/v1/transactions", 0, {"id": new_id(), "txs": txs})
        need(status == 200, f"a large request failed: {answer}")


def wait_healthy(venue, *names):
    for name in names:
        wait_for(f"{name} to be healthy", lambda name=name: venue.health(name)[0] == 200)


def finalized(venue):
    return ask_ledger(venue, "/v1/head")["head"]["finalized"]


def audit(venue, *words):
    """Its exit status, its findings, and its remarks."""
    done = on_ledger(venue, "audit", "--json", *words)
    return done.returncode, json.loads(done.stdout or "{}"), done.stderr.strip()


def notes(venue):
    """The authors and bodies on the base ledger's notice board."""
    return [
        (it["author"], base64.b64decode(it["body"])) for it in ask_ledger(venue, "/v1/notes?from=1")["reply"]["notes"]
    ]


# A fault of memory. Once the file TRIGGER exists, one bit flips in each copy of the number VALUE, and the file is
# removed.
BAD_MEMORY = r"""
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static void *flip(void *unused) {
    static const unsigned long value = VALUE;
    while (access(TRIGGER, F_OK)) usleep(10000);
    FILE *maps = fopen("/proc/self/maps", "r");
    char line[4096], mode[5], *found;
    unsigned long page, end;
    unsigned char is_there;
    while (fgets(line, sizeof line, maps))
        if (sscanf(line, "%lx-%lx %4s", &page, &end, mode) == 3 && !strcmp(mode, "rw-p"))
            for (; page < end; page += 4096)
                while (!mincore((void *)page, 4096, &is_there) && is_there & 1
                  && (found = memmem((void *)page, 4096, &value, 8)))
                    found[BIT / 8] ^= 1 << BIT % 8;
    unlink(TRIGGER);
    return unused;
}
__attribute__((constructor)) static void begin(void) {
    pthread_t thread;
    pthread_create(&thread, 0, flip, 0);
}
"""


def with_bad_memory(venue, value, bit, name="resolver-0", prefix=()):
    """Leaves only this node of its role running, and gives a function that flips that bit of this number in its
    memory. Needs `cc`.
    """
    trigger, library = venue.work / "flip", venue.work / "bad-memory.so"
    defines = [f'-DTRIGGER="{trigger}"', f"-DVALUE={value}", f"-DBIT={bit}"]
    subprocess.run(
        ["cc", "-shared", "-fPIC", *defines, "-o", library, "-xc", "-"], input=BAD_MEMORY, text=True, check=True
    )
    venue.kill(*venue.named(venue.nodes[name]["role"]))
    venue.pids[name] = venue.spawn([*prefix, "env", f"LD_PRELOAD={library}", *venue.nodes[name]["command"]]).pid
    wait_healthy(venue, name)

    def flip():
        trigger.touch()
        wait_for("the bit to flip", lambda: not trigger.exists())

    return flip


def wait_halted(venue):
    return int(wait_for("the halt", lambda: venue.ask("/v1/status", 0)[1].get("halted")))
