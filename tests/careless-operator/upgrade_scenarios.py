"""An older release runs a venue under load, and is killed. `KEELHAUL_OLDER` names that program."""

import json
import os
import random
import time
from collections.abc import Callable
from pathlib import Path

import runbook_scenarios as runbook
from brokers import Brokers
from epoch_scenarios import resume_until_at_work
from finality import Public
from venue import PRUNING, Venue, require, wait_for
from verdict import check_exports, judge, read_log

EXPORTS = ("log", "results", "legs")


def begin_older(venue: Venue, brokers: Brokers) -> None:
    venue.program = os.environ["KEELHAUL_OLDER"]
    runbook.begin(venue, brokers, ["archive.history_ms=3000", "archive.history_batches=10"])
    venue.wait_settled("final")


def with_a_backlog(venue: Venue, brokers: Brokers) -> None:
    """A ledger and a sequencer are left out by the older `resume`, and then nothing is posted or archived."""
    replicas = venue.named("sequencer", "ledger")
    venue.kill(*replicas)
    venue.start(*(name for name in replicas if not name.endswith("0")))
    resume_until_at_work(venue)
    brokers.wait_for_more(500)
    venue.kill(*venue.named("poster"))
    brokers.wait_for_more(1000)
    venue.kill(*venue.named("archive"))
    time.sleep(1)


def require_same_exports(venue: Venue) -> None:
    for name in EXPORTS:
        old, new = ((venue.work / f"{it}-{name}").read_text().splitlines() for it in ("before", "exported"))
        require(old == new[: len(old)], f"the exported {name} have changed")


def upgraded(how: str) -> Callable:
    def scenario(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
        program = venue.program
        begin_older(venue, brokers)
        public, needs_migration, before = Public(venue), is_0_4(venue), venue.work / "before"
        for name in EXPORTS:
            venue.client("export", name, f"{before}-{name}")
        brokers.wait_for_more(500)
        backed_up = venue.stage("backed_up")
        if how == "with_a_backlog":
            with_a_backlog(venue, brokers)
        roles = ("gateway", "archive", "poster", "resolver", "ledger")
        forgotten = [chance.choice(venue.named(role)) for role in roles]
        forgotten *= how == "with_forgotten_nodes"
        if needs_migration:  # `recover` rightly refuses a folder that is in use.
            forgotten = [name for name in forgotten if name not in venue.named("archive", "ledger")]
        venue.kill(*(name for name in venue.nodes if name not in forgotten))
        brokers.stop()
        venue.program, anonymous = program, ()
        if how == "from_the_store":
            venue.empty(*venue.named("sequencer", "archive"))
            venue.start(*venue.named("ledger"), program=program)
            time.sleep(4)
            require(runbook.init(venue).returncode == 0, "init failed")
            anonymous = runbook.recover(venue, brokers, backed_up)
        else:
            if needs_migration:
                venue.kill(*venue.named("ledger"))
                venue.start(*venue.named("ledger"), program=program)
                time.sleep(4)
                done = venue.operate("recover", "--confirm", "--folders", "current", "--json")
                require(done.returncode == 0, f"the migration failed: {done.stdout[-600:]}{done.stderr}")
                require(json.loads(done.stdout)["may_have_lost"] == "nothing", f"a loss: {done.stdout}")
                venue.kill(*venue.named("ledger"))
            require(runbook.init(venue).returncode == 0, "init failed")
            venue.start()
        brokers.start()
        if forgotten:
            time.sleep(10)
            venue.kill(*forgotten)
            venue.start()
        venue.wait_healthy()
        brokers.wait_for_more(300)
        venue.client("activate", "4", "--out", venue.work / "track.jsonl")
        brokers.wait_for_more(300)
        judge(venue, brokers, anonymous)
        public.check()
        require_same_exports(venue)

    scenario.__name__ = f"upgraded_{how}"
    return scenario


def is_0_4(venue: Venue) -> bool:
    return " 0.4" in venue.succeed("--version")


def busy_book(how: str) -> Callable:
    def scenario(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
        """The older `bench` brings rules, and from 0.5 on instructions, pledges and coupons, which clerks work on."""
        program, venue.program = venue.program, os.environ["KEELHAUL_OLDER"]
        needs_migration, before = is_0_4(venue), venue.work / "before"
        venue.up(PRUNING)
        load = ["market"] if needs_migration else ["depository", "--cycle-txs", 5000, "--later-txs", 2000]
        load += ["--accounts", 3000, "--rate", 1000, "--seconds", 300, "--reads", 10]
        venue.spawn([venue.program, "bench", "--cluster", venue.dir / "cluster.json", "--workload", *load])
        wait_for("traffic", lambda: venue.stage("final") > 25_000, 200)
        for name in EXPORTS:
            venue.client("export", name, f"{before}-{name}")
        exported = len(Path(f"{before}-log").read_text().splitlines())
        wait_for("a backup", lambda: venue.stage("backed_up") > exported)
        at_least = venue.stage("sequenced" if how == "on_its_disks" else "backed_up")
        venue.stop()
        venue.program = program
        if how == "on_a_new_ledger":
            venue.empty(*venue.nodes)
            report = json.loads(venue.succeed("recover", "--dir", venue.dir, "--confirm", "--json", "--new-ledger"))
            require(int(report["kept_through"]) >= at_least, f"recover kept less than {at_least}: {report}")
            venue.audit_flags = ["--accept-correction", report["generation"]]
        elif needs_migration:
            venue.succeed("recover", "--dir", venue.dir, "--confirm", "--folders", "current")
        venue.up()
        require(venue.stage("sequenced") >= at_least, "transactions were lost")
        venue.client("activate", "4", "--out", venue.work / "track.jsonl")
        wait_for("the clerks to rest", lambda: venue.wait_settled() == venue.stage("sequenced"), 200)
        check_exports(venue, read_log(venue, venue.gateways[0]))
        require_same_exports(venue)

    scenario.__name__ = f"busy_book_upgraded_{how}"
    return scenario


HOWS = ("in_mid_flight", "with_a_backlog", "with_forgotten_nodes", "from_the_store")
SCENARIOS = [*map(upgraded, HOWS), *map(busy_book, ("on_its_disks", "on_a_new_ledger"))]
if "KEELHAUL_OLDER" not in os.environ:
    SCENARIOS.clear()
