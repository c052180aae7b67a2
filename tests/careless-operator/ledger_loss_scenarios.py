"""The base ledger is lost with every other disk, and `recover --new-ledger` puts another in its place."""

import json
import random
import shutil
import time

from brokers import Brokers
from operator_steps import begin, recover, rehearse
from runbook_scenarios import begin as begin_on_machines
from venue import PRUNING, Venue, require, wait_for
from verdict import judge


def replace_the_ledger(venue: Venue, brokers: Brokers, at_least: int) -> None:
    """The steps of docs/operators/recovery-cases.md for stopped machines, none of which runs a ledger."""
    done = venue.operate("recover", "--new-ledger", "--confirm", "--json")
    require(done.returncode == 0, f"recover --new-ledger failed: {done.stdout[-300:]}{done.stderr}")
    report = json.loads(done.stdout)
    require(int(report["kept_through"]) >= at_least, f"recover kept less than {at_least}: {report}")
    brokers.accept_loss(int(report["kept_through"]))
    venue.audit_flags = ["--accept-correction", report["generation"]]
    for name in venue.named("sequencer", "archive", "ledger"):
        venue.empty(name)
        shutil.copytree(venue.dir / "data" / name, venue.data(name))


def lose_sight_of_the_ledger(venue: Venue, brokers: Brokers) -> None:
    """Puts the ledgers' files and folders aside, and recovers the venue on a new ledger from its store alone."""
    brokers.stop()
    last = venue.wait_settled()
    venue.stop()
    (aside := venue.work / "aside").mkdir()
    for name in venue.named("ledger"):
        shutil.copy(venue.config(name), aside)
        shutil.move(venue.data(name), aside)
    venue.empty(*venue.nodes)
    replace_the_ledger(venue, brokers, last)
    venue.start()
    venue.wait_healthy()


def swap_ledgers(venue: Venue) -> None:
    """Stops the ledgers, and exchanges their files and folders with those that were put aside."""
    venue.kill(*venue.named("ledger"))
    for name in venue.named("ledger"):
        for path in (venue.config(name), venue.data(name)):
            path.rename(between := venue.work / "between")
            (venue.work / "aside" / path.name).rename(path)
            between.rename(venue.work / "aside" / path.name)


def lost_ledger_wakes(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """Its machines come back for a while under their old names, with a longer log of a later epoch."""
    begin_on_machines(venue, brokers)
    ledgers = venue.named("ledger")
    venue.kill(*ledgers)
    venue.start(*ledgers[:2])
    wait_for("resume", lambda: venue.operate("resume", "--confirm").returncode == 0)
    venue.start()
    lose_sight_of_the_ledger(venue, brokers)
    brokers.start()
    brokers.wait_for_more(500)
    # An archive's floor would most likely stop them.
    venue.kill(*venue.named("archive"))
    swap_ledgers(venue)
    venue.start(*ledgers)
    time.sleep(8)
    swap_ledgers(venue)
    venue.start()
    judge(venue, brokers)


def lost_ledger_is_no_witness(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """It wakes after a second disaster, and would agree with any copy of the store that was made since the first."""
    begin_on_machines(venue, brokers)
    lose_sight_of_the_ledger(venue, brokers)
    venue.stop()
    swap_ledgers(venue)
    venue.start(*venue.named("ledger"))
    venue.wait_healthy(*venue.named("ledger"))
    for flags in ([], ["--confirm", "--folders", "current"]):
        done = venue.operate("recover", *flags)
        require(done.returncode == 1 and "has replaced" in done.stdout + done.stderr, f"recover believed it: {done}")


def new_ledger_interrupted(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """Only mirrors have bodies. One auditor follows the old ledger, and another has saved its state."""
    venue.up_flags = ["--mirrors", 3, "--publish", "never"]
    begin(venue, brokers, PRUNING)

    def bodies() -> list[str]:
        key = venue.get("/v1/keys", body={"auditor": True})[1]["key"]
        return ["--key", key, *(f"--bodies={venue.nodes[name]['url']}" for name in venue.named("mirror"))]

    venue.wait_settled()
    audit = ["audit", "--ledger", venue.ledgers[0], "--state", venue.work / "saved"]
    venue.succeed(*audit, *bodies())
    follower = venue.spawn([venue.program, *audit[:3], "--follow", *bodies()])
    brokers.start()
    brokers.wait_for_more()
    backed_up = venue.stage("backed_up")
    venue.kill(*venue.nodes)
    venue.parent.kill()
    brokers.stop()
    venue.empty(*venue.nodes)
    kept = rehearse(venue, flags=["--new-ledger"])["kept_through"]
    interrupted = venue.spawn([venue.program, "recover", "--dir", venue.dir, "--new-ledger", "--confirm"])
    wait_for("the new ledger", lambda: any(venue.data("ledger-0").glob("ledger.*")), period=0.001)
    time.sleep(chance.uniform(0, 1))
    interrupted.kill()
    interrupted.wait()
    report = json.loads(venue.operate("recover", "--new-ledger", "--confirm", "--json").stdout)
    require(report["kept_through"] == kept and int(kept) >= backed_up, f"{kept} and {backed_up}, but {report}")
    brokers.accept_loss(int(kept))
    venue.up()
    require(wait_for("the end of the audit", follower.poll) in (1, 2), "an audit followed another ledger")
    refusal = json.loads(venue.run(*audit[:3], "--json", *bodies()).stdout)
    venue.audit_flags = ["--accept-correction", refusal["corrections"][0]["generation"], *bodies()]
    judge(venue, brokers)
    require("history is unchanged" in venue.run(*audit, *venue.audit_flags).stderr, "the saved audit saw a change")


def lost_again_while_it_is_posted(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """The disks go before the new ledger has the history, and then that ledger goes too."""
    begin(venue, brokers, PRUNING)
    last = venue.wait_settled()
    for lost, flags in [((), ["--new-ledger"]), (("sequencer", "archive"), []), ((), ["--new-ledger"])]:
        venue.stop()
        venue.empty(*venue.named(*lost))
        require(not recover(venue, brokers, last, *flags), "some transactions have lost their ids")
    judge(venue, brokers)


SCENARIOS = [lost_ledger_wakes, lost_ledger_is_no_witness, new_ledger_interrupted, lost_again_while_it_is_posted]
