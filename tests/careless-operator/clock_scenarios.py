"""Machines' clocks are wrong, or jump, under load. These need `cc`.

`judge` holds every entry's `time` to the truth, and lets no fresh id be called `expired` or `malformed`.
"""

import shutil
import signal
import struct
import subprocess
import time

from operator_steps import ask_about_everything, begin, leader, lose_every_disk, recover
from venue import call, require, wait_for
from verdict import judge

HOUR, DAY, MONTH = 3600, 86400, 30 * 86400
LIBRARY = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    static volatile long *ahead;
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    if (!ahead) ahead = mmap(0, sizeof *ahead, PROT_READ, MAP_SHARED, open(getenv("CLOCK_AHEAD"), O_RDONLY), 0);
    int outcome = real(clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += *ahead;
    return outcome;
}
"""


def give_clocks(venue, names):
    library = venue.work / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=LIBRARY, text=True, check=True)
    for name in names:
        file = venue.work / f"{name}.clock"
        file.write_bytes(bytes(8))
        venue.environments[name] = {"LD_PRELOAD": str(library), "CLOCK_AHEAD": str(file)}


def begin_with_clocks(venue, brokers):
    """Gives each node, and the operator, a clock of its own."""
    begin(venue, brokers)
    give_clocks(venue, [*venue.nodes, "operator"])
    venue.stop()
    venue.start()
    venue.wait_healthy()
    brokers.start()
    brokers.wait_for_more()


def set_clocks(venue, names, ahead):
    venue.note(f"the clocks of {names} are {ahead} s ahead", ahead and "clock jump")
    for name in names:
        with open(venue.work / f"{name}.clock", "r+b") as file:
            file.write(struct.pack("q", ahead))


def require_true_time(venue, brokers):
    brokers.wait_for_more()
    key = venue.get("/v1/keys", body={"broker": 1, "valid_for_seconds": HOUR})[1]["key"]
    require(call(venue.gateways[0], "/v1/status", key)[0] == 200, "a new key is expired")
    judge(venue, brokers)


def clocks_jump(venue, brokers, chance):
    begin_with_clocks(venue, brokers)
    for is_leader_restarted in (False, True):
        set_clocks(venue, venue.named("sequencer"), MONTH)
        if is_leader_restarted:
            venue.kill(leader(venue))
            venue.start()
        time.sleep(3)
        set_clocks(venue, venue.named("sequencer"), 0)
        brokers.wait_for_more()
    require_true_time(venue, brokers)


def clocks_jump_amid_restarts(venue, brokers, chance):
    """Any clocks jump, by anything, while up to two sequencers and some other nodes restart."""
    begin_with_clocks(venue, brokers)
    for _ in range(14):
        wrong = chance.sample(venue.named("sequencer"), chance.randint(1, 3))
        wrong += chance.sample(venue.named("gateway", "resolver", "archive", "poster"), 3)
        set_clocks(venue, wrong, chance.choice([20, 100, 600, HOUR, DAY, MONTH]) * chance.choice([-1, 1]))
        venue.kill(*chance.sample(venue.named("sequencer"), chance.randrange(3)), wrong[-1])
        venue.start()
        time.sleep(chance.uniform(1, 5))
        set_clocks(venue, wrong, 0)
        venue.wait_healthy()
        brokers.wait_for_more(1000)
        time.sleep(4)
    require_true_time(venue, brokers)


def small_jump_of_25_seconds(venue, brokers, chance):
    """A jump of under 30 s is to be ignored, also one that is small enough to be plausible."""
    begin_with_clocks(venue, brokers)
    set_clocks(venue, venue.named("sequencer"), 300)
    time.sleep(25)
    set_clocks(venue, venue.named("sequencer"), 0)
    require_true_time(venue, brokers)


def time_server_wrong(venue, brokers, chance):
    """Every clock is a month ahead for 75 s, the brokers' too."""
    begin_with_clocks(venue, brokers)
    set_clocks(venue, list(venue.nodes), MONTH)
    brokers.clock_ahead = MONTH
    time.sleep(75)
    brokers.stop()
    set_clocks(venue, list(venue.nodes), 0)
    brokers.clock_ahead = 0
    brokers.start()
    require_true_time(venue, brokers)


def stale_readings_of_clocks(venue, brokers, chance):
    """The sequencers pause and wake one by one. Then one is dead and another is slow, and is corrected."""
    begin_with_clocks(venue, brokers)
    first = leader(venue)
    slow, dead = (name for name in venue.named("sequencer") if name != first)
    for name in (first, slow, dead):
        venue.signal(name, signal.SIGSTOP)
    time.sleep(15)
    for name in (first, slow, dead):
        venue.signal(name, signal.SIGCONT)
        brokers.probe(0.3)
    brokers.wait_for_more()
    set_clocks(venue, [slow], -60)
    venue.kill(dead)
    time.sleep(35)
    brokers.wait_for_more(500)
    set_clocks(venue, [slow], 0)
    venue.start()
    require_true_time(venue, brokers)


def born_with_fast_clocks(venue, brokers, chance):
    """Every clock is two minutes fast from the start, and is put right. Then the majority pauses, again and again."""
    give_clocks(venue, [None])
    venue.born_ahead = brokers.clock_ahead = 120
    set_clocks(venue, [None], venue.born_ahead)
    begin(venue, brokers)
    set_clocks(venue, [None], 0)
    brokers.clock_ahead = 0
    brokers.start(senders=12)
    for _ in range(5):
        stopped = chance.sample(venue.named("sequencer"), 2)
        for number in (signal.SIGSTOP, signal.SIGCONT):
            for name in stopped:
                venue.signal(name, number)
            time.sleep(chance.uniform(2, 7))
    judge(venue, brokers)


def keys_by_wrong_clocks(venue, brokers, chance):
    """A key lasts as long as was asked, whichever gateway made it or is shown it."""
    begin_with_clocks(venue, brokers)
    dead = []
    for ahead in (MONTH, -MONTH, 0):
        set_clocks(venue, ["gateway-0", "resolver-0", leader(venue)], ahead)
        short, long = ([venue.get("/v1/keys", body={"broker": 1, "valid_for_seconds": seconds}, gateway=url)[1]["key"]
                        for url in venue.gateways] for seconds in (2, DAY))
        dead += short
        time.sleep(4)
        for url in venue.gateways:
            for key in dead + long:
                body = {"txs": [brokers.transaction(1)]}
                found = [venue.ask(url, "/v1/status", key)[0], venue.ask(url, "/v1/transactions", key, body)[0]]
                require(found == [200 if key in long else 401] * 2, f"with a clock {ahead} s ahead, a key got {found}")
        set_clocks(venue, list(venue.nodes), 0)
    judge(venue, brokers)


def recovered_after_clocks_jump(venue, brokers, chance):
    """Every disk is lost in the midst of a jump."""
    begin_with_clocks(venue, brokers)
    set_clocks(venue, venue.named("sequencer"), MONTH)
    time.sleep(3)
    brokers.wait_for_more()
    lose_every_disk(venue, brokers)
    brokers.start()
    require_true_time(venue, brokers)


def recovered_by_a_wrong_clock(venue, brokers, chance):
    """Only the base ledger has the last requests, and `recover` runs on a machine that is slow, or fast."""
    begin_with_clocks(venue, brokers)
    anonymous = set()
    for ahead in (-300, DAY):
        brokers.stop()
        venue.wait_settled()
        venue.stop()
        shutil.rmtree(venue.work / "old", ignore_errors=True)
        venue.copy("old")
        venue.up()
        brokers.trade()
        last = venue.wait_settled()
        venue.stop()
        venue.put_back("old", "store", *venue.named("sequencer", "archive"))
        set_clocks(venue, ["operator"], ahead)
        anonymous |= recover(venue, brokers, last, "--take-over")
        set_clocks(venue, ["operator"], 0)
        ask_about_everything(brokers)
        wait_for("a fresh id to be taken", lambda: brokers.probe(1), 30)
    judge(venue, brokers, anonymous)


SCENARIOS = [
    clocks_jump, clocks_jump_amid_restarts, small_jump_of_25_seconds, time_server_wrong, stale_readings_of_clocks,
    born_with_fast_clocks, keys_by_wrong_clocks, recovered_after_clocks_jump, recovered_by_a_wrong_clock,
]
