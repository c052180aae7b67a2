"""`resume` leaves replicas out, which wake later, while the archives fail too."""

import random
import re
import shutil
import signal
import time
from collections.abc import Callable

import runbook_scenarios as runbook
from brokers import Brokers
from finality import Public
from operator_steps import make_unreadable, must_refuse_old_ledgers
from venue import Venue, call, require, wait_for
from verdict import judge


def resume_until_at_work(venue: Venue) -> None:
    wait_for("resume", lambda: venue.operate("resume", "--confirm").stdout.count("are at work.") == 2, 120)


def excuse(venue: Venue, gone: str, *others: str) -> None:
    venue.kill(gone)
    wait_for("an excuse", lambda: all(venue.metric(name, "log_excused_voters") for name in others))


def leave_out(venue: Venue, brokers: Brokers, a: str, b: str, c: str) -> None:
    """C is excused, and a copy is taken of A. Then B hangs, and `resume` puts C in its place."""
    excuse(venue, c, a, b)
    venue.signal(a, signal.SIGSTOP)
    time.sleep(0.3)
    shutil.copytree(venue.data(a), venue.work / "old" / a)
    venue.signal(a, signal.SIGCONT)
    brokers.wait_for_more(200)
    venue.signal(b, signal.SIGSTOP)
    venue.cut([(name, b) for name in (a, c)])
    venue.start(c)
    time.sleep(3)
    resume_until_at_work(venue)
    brokers.wait_for_more(500)
    brokers.stop()
    venue.wait_settled()


def left_out(role: str, disk: str, archives: str) -> Callable:
    def scenario(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
        runbook.begin(venue, brokers)
        public, (a, b, c) = Public(venue), chance.sample(venue.named(role), 3)
        leave_out(venue, brokers, a, b, c)
        venue.kill(a, c)
        venue.empty(a)
        if disk == "old":
            shutil.copytree(venue.work / "old" / a, venue.data(a))
        # The readers forget the new epoch too.
        readers = venue.named("archive", "resolver", "gateway", "poster", "referee")
        venue.kill(*readers)
        if archives == "emptied":
            venue.empty(*venue.named("archive"))
        if archives == "unable_to_read_their_copies":
            for copy in require(venue.objects("backup/0/epochs"), "the store has no copy of the epochs"):
                make_unreadable(copy)
        venue.cut([])
        venue.signal(b, signal.SIGCONT)
        venue.start(a, *(name for name in readers if archives != "down" or "archive" not in name))
        brokers.start()
        for _ in range(2):
            time.sleep(5)
            venue.operate("resume", "--confirm")
        venue.start()
        resume_until_at_work(venue)
        judge(venue, brokers)
        public.check()

    scenario.__name__ = f"left_out_{role}_{disk}_disk_archives_{archives}"
    return scenario


def resumes_amid_faults(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """Every replica's disk is true, so nothing may be lost, however often `resume` is run or interrupted."""
    runbook.begin(venue, brokers)
    public = Public(venue)
    for _ in range(8):
        for role in ("sequencer", "ledger"):
            a, b, c = chance.sample(venue.named(role), 3)
            venue.signal(b, chance.choice([signal.SIGSTOP, signal.SIGKILL]))
            venue.kill(*chance.choice([[a], [a, c]]))
            for name in (a, c):
                venue.start(name)
                venue.signal(name, signal.SIGCONT)
        resume = [venue.program, "resume", "--dir", venue.dir, "--confirm"]
        runs = [venue.spawn(resume), venue.spawn(resume)]
        time.sleep(chance.uniform(0, 4))
        runs[0].kill()
        venue.kill(*(victims := chance.sample(venue.named("archive"), chance.randint(1, 3))))
        venue.empty(*victims[: chance.randint(0, 1)])
        time.sleep(chance.uniform(0, 1))
        venue.start(*victims)
        runs[1].wait()
        resume_until_at_work(venue)
        brokers.wait_for_more(200)
    for name in venue.nodes:
        venue.signal(name, signal.SIGCONT)
    venue.start()
    judge(venue, brokers)
    public.check()


def recovered_between_resumes(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """The ledgers start without one of their number while no archive runs, for a recovery. That one returns later."""
    runbook.begin(venue, brokers)
    public, (a, b, c) = Public(venue), chance.sample(venue.named("ledger"), 3)
    leave_out(venue, brokers, a, b, c)
    last = venue.wait_settled()
    venue.stop()
    venue.cut([])
    venue.empty(*venue.named("sequencer", "archive"))
    venue.start(a, c)
    time.sleep(4)
    require(venue.operate("resume", "--confirm", "--accept-lost-ledger-entries").returncode == 0, "no ledgers")
    anonymous = runbook.recover(venue, brokers, last)
    venue.wait_healthy()
    brokers.start()
    brokers.wait_for_more(300)
    for role in ("sequencer", "ledger"):
        venue.kill(*venue.named(role))
        venue.start(*chance.sample(venue.named(role), 2))
    resume_until_at_work(venue)
    brokers.wait_for_more(300)
    venue.start()
    judge(venue, brokers, anonymous)
    public.check()


def recovered_on_a_left_out_ledger(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """All three ledgers answer, but the two that took part in the last epoch have an old disk and an empty one."""
    runbook.begin(venue, brokers)
    a, b, c = chance.sample(venue.named("ledger"), 3)
    leave_out(venue, brokers, a, b, c)
    venue.stop()
    venue.cut([])
    venue.empty(a, c)
    shutil.copytree(venue.work / "old" / a, venue.data(a))
    venue.start(a, b, c)
    time.sleep(6)
    must_refuse_old_ledgers(venue)


def outrun_the_floor(venue: Venue, brokers: Brokers) -> tuple[Public, int]:
    """All ledgers are put back, and run alone until their empty slots have made their log as long as the true one."""
    runbook.begin(venue, brokers)
    public, ledgers = Public(venue), venue.named("ledger")
    venue.kill(*ledgers)
    for name in ledgers:
        shutil.copytree(venue.data(name), venue.work / "old" / name)
    venue.start()
    # What the old disks hold, or have pending, becomes final on them too. Only later trades tell the chains apart.
    venue.wait_settled()
    brokers.wait_for_more(300)
    brokers.stop()
    last = venue.wait_settled()
    true_head = wait_for("a head", lambda: head_of(venue))
    wait_for("the public", lambda: max(public.told)[0] >= int(true_head["finalized"]["height"]))
    venue.stop()
    for name in ledgers:
        shutil.copytree(venue.data(name), venue.work / "true" / name)
    put_back_ledgers(venue, "old")
    while int(wait_for("a head", lambda: head_of(venue))["term"]) < int(true_head["term"]):
        venue.kill(*ledgers)
        venue.start(*ledgers)
    head = wait_for("empty slots", lambda: (it := head_of(venue)) and it["index"] > true_head["index"] + 10 and it)
    require(int(head["finalized"]["height"]) < max(public.told)[0], "the old ledgers lack nothing")
    return public, last


def head_of(venue: Venue) -> dict | None:
    status, body = call(venue.ledgers[0], "/v1/head")
    return {**body["head"], "index": int(body["head"]["index"])} if status == 200 else None


def put_back_ledgers(venue: Venue, label: str) -> None:
    ledgers = venue.named("ledger")
    venue.kill(*ledgers)
    venue.empty(*ledgers)
    for name in ledgers:
        shutil.copytree(venue.work / label / name, venue.data(name))
    venue.start(*ledgers)


def recovered_on_ledgers_that_outran_the_floor(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """`recover` refuses them. On the true disks it needs no option, and nothing that was final is taken back."""
    public, last = outrun_the_floor(venue, brokers)
    must_refuse_old_ledgers(venue)
    put_back_ledgers(venue, "true")
    wait_for("a head", lambda: head_of(venue))
    judge(venue, brokers, runbook.recover(venue, brokers, last))
    public.check()


def started_on_ledgers_that_outran_the_floor(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """The venue posts nothing on them and keeps its floor, so `recover` still refuses them afterwards."""
    public, last = outrun_the_floor(venue, brokers)
    venue.start()
    time.sleep(8)
    venue.stop()
    venue.start(*venue.named("ledger"))
    wait_for("a head", lambda: head_of(venue))
    must_refuse_old_ledgers(venue)
    put_back_ledgers(venue, "true")
    wait_for("a head", lambda: head_of(venue))
    judge(venue, brokers, runbook.recover(venue, brokers, last))
    public.check()


def resumed_while_resizing(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """Three become five, and all stop just then. Two never return until the others have resumed."""
    runbook.begin(venue, brokers)
    public = Public(venue)
    more = "127.0.8.5 sequencer ledger site=south\n127.0.8.6 sequencer ledger site=isles\n"
    require(runbook.init(venue, runbook.SITES + more).returncode == 0, "init refused more sequencers and ledgers")
    venue.start()
    time.sleep(chance.uniform(1, 4))
    for _ in range(3):
        replicas = venue.named("sequencer", "ledger")
        venue.kill(*replicas)
        gone = chance.sample(venue.named("sequencer"), 1) + chance.sample(venue.named("ledger"), 1)
        venue.start(*(name for name in replicas if name not in gone))
        resume_until_at_work(venue)
        brokers.wait_for_more(300)
    venue.start()
    judge(venue, brokers)
    public.check()


def five_resume_beside_two_archives(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """Two of five and one archive of two stay away, and a replica dies in the middle of each `resume`."""
    more = "127.0.8.5 sequencer ledger site=south\n127.0.8.6 sequencer ledger site=isles\n"
    machines = re.sub(r" site=\w+", "", runbook.SITES.replace("archive ledger referee", "ledger referee") + more)
    require(runbook.init(venue, machines).returncode == 0, "init failed")
    venue.start()
    venue.succeed("bootstrap", "--dir", venue.dir)
    brokers.set_up()
    brokers.start()
    public, replicas = Public(venue), venue.named("sequencer", "ledger")
    for _ in range(4):
        brokers.wait_for_more(300)
        venue.kill(*replicas, *venue.named("archive"))
        rest = [name for role in ("sequencer", "ledger") for name in chance.sample(venue.named(role), 3)]
        venue.start(*rest, chance.choice(venue.named("archive")))
        run = venue.spawn([venue.program, "resume", "--dir", venue.dir, "--confirm"])
        time.sleep(chance.uniform(0.2, 2))
        venue.kill(*(victims := chance.sample(rest, 2)))
        venue.start(*victims)
        run.wait()
        resume_until_at_work(venue)
    venue.start()
    judge(venue, brokers)
    public.check()


SCENARIOS = [
    *(
        left_out(role, disk, archives)
        for role in ("sequencer", "ledger")
        for disk, archives in (
            ("old", "down"),
            ("old", "emptied"),
            ("old", "unable_to_read_their_copies"),
            ("empty", "down"),
        )
    ),
    resumes_amid_faults,
    recovered_between_resumes,
    recovered_on_a_left_out_ledger,
    recovered_on_ledgers_that_outran_the_floor,
    started_on_ledgers_that_outran_the_floor,
    resumed_while_resizing,
    five_resume_beside_two_archives,
]
