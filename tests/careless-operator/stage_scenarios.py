"""`published` and `final` neither go back nor stall, whatever becomes of the archives that vouch for them."""

import base64
import os
import random
import time
from collections.abc import Callable

import runbook_scenarios as runbook
from brokers import Brokers, new_id
from operator_steps import DENYING_RULE
from venue import PRUNING, Venue, require
from verdict import judge

# A rewrite of the base ledger may rightly take `published` back.
NO_REWRITES = ["ledger.rewrite_one_in=0"]


class Stages:
    """Keeps asking each gateway, while the brokers trade."""

    def __init__(self, venue: Venue, brokers: Brokers) -> None:
        self.venue, self.brokers, self.highest = venue, brokers, {}
        self.watch()

    def watch(self) -> None:
        self.brokers.also(*[lambda url=url: self.look(url) for url in self.venue.gateways])

    def look(self, url: str) -> None:
        status, answer = self.venue.ask(url, "/v1/status", self.venue.keys["0"])
        for stage in ("published", "final") if status == 200 and "final" in answer else ():
            before, now = self.highest.get((url, stage), 0), int(answer[stage])
            if now < before:
                self.venue.note(f"`{stage}` went back at {url}: {answer}")
            require(now >= before, f"`{stage}` went back from {before} to {now} at {url}")
            self.highest[url, stage] = now


def make_a_backlog(venue: Venue, requests: int = 4) -> None:
    """Each request fills some seven entries of the base ledger, as random bytes do not compress."""
    for _ in range(requests):
        modules = [DENYING_RULE + bytes.fromhex("00e0d4030000") + os.urandom(59_998) for _ in range(30)]
        txs = [{"op": "install_rule", "rule": 9, "wasm": base64.b64encode(it).decode()} for it in modules]
        require(venue.get("/v1/transactions", body={"id": new_id(), "txs": txs})[0] == 200, "rules were refused")
    last = venue.wait_settled("anchored")
    require(venue.stage("published") < last, "there is no backlog")


def stages_through_restarts_of_archives(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    runbook.begin(venue, brokers, [*PRUNING, *NO_REWRITES])
    Stages(venue, brokers)
    archives, gateways = venue.named("archive"), venue.named("gateway")
    for restarted, emptied in [(3, 0), (1, 1), (3, 1), (3, 2), (3, 3), (2, 0)]:
        make_a_backlog(venue, 2)
        victims = chance.sample(archives, restarted)
        venue.kill(*victims, chance.choice(gateways))
        venue.empty(*victims[:emptied])
        for name in chance.sample([*victims, *gateways], restarted + len(gateways)):
            venue.start(name)
            time.sleep(chance.uniform(0, 1))
        venue.wait_settled("final")
    judge(venue, brokers)


def recovered_with_a_backlog(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """The second time, what was final has to be taken from the ledger and the store alone."""
    runbook.begin(venue, brokers, NO_REWRITES)
    stages, anonymous = Stages(venue, brokers), set()
    for emptied in [(), venue.named("sequencer", "archive")]:
        make_a_backlog(venue, 6)
        backed_up = venue.stage("backed_up")
        venue.kill(*emptied)
        venue.empty(*emptied)
        anonymous |= runbook.recover(venue, brokers, backed_up)
        venue.wait_healthy()
        brokers.start()
        stages.watch()
        venue.wait_settled("final")
    judge(venue, brokers, anonymous)


def mirrors_removed(how: str) -> Callable:
    def scenario(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
        """Certificates are on their way to being final as the last mirrors go."""
        runbook.begin(venue, brokers, NO_REWRITES, runbook.SITES + runbook.MIRRORS, ["--publish", "never"])
        Stages(venue, brokers)
        venue.wait_settled("final")
        mirrors, restarted = venue.named("mirror"), venue.named("archive", "gateway")
        venue.kill(*mirrors, *restarted * (how == "in_a_stop"))
        require(runbook.init(venue, settings=NO_REWRITES, flags=["--publish", "always"]).returncode == 0, "init failed")
        if how == "in_a_stop":
            venue.start()
        for name in restarted if how == "live" else ():
            venue.kill(name)
            venue.start(name)
            venue.wait_healthy(name)
        brokers.wait_for_more(300)
        venue.wait_settled("final")
        key = venue.get("/v1/keys", body={"auditor": True})[1]["key"]
        venue.audit_flags = ["--key", key, f"--bodies={venue.gateways[0]}"]
        judge(venue, brokers)

    scenario.__name__ = f"mirrors_removed_{how}"
    return scenario


def upgraded_while_publishing(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """The older release's last entries are not final, and end within a body."""
    program, venue.program = venue.program, os.environ["KEELHAUL_OLDER"]
    runbook.begin(venue, brokers, NO_REWRITES)
    stages = Stages(venue, brokers)
    make_a_backlog(venue, 6)
    venue.stop()
    brokers.stop()
    venue.program = program
    require(runbook.init(venue, settings=NO_REWRITES).returncode == 0, "init failed")
    venue.start()
    brokers.start()
    stages.watch()
    venue.wait_settled("final")
    judge(venue, brokers)


SCENARIOS = [stages_through_restarts_of_archives, recovered_with_a_backlog]
SCENARIOS += map(mirrors_removed, ("live", "in_a_stop"))
if "KEELHAUL_OLDER" in os.environ:
    SCENARIOS.append(upgraded_while_publishing)
