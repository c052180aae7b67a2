"""The store's key is replaced in haste, and the store must stay whole."""

import random
import shutil
import time
from pathlib import Path

from brokers import Brokers
from operator_steps import leader, rehearse
from runbook_scenarios import MIRRORS, SITES, begin, init, prove_the_backup
from venue import PRUNING, Venue, require
from verdict import judge


def rotate_in_haste(venue: Venue, chance: random.Random) -> None:
    """Takes all three steps without a look at the nodes. Each is killed once first."""
    plan = venue.dir / "plan.json"
    while True:
        before, interrupted = plan.read_bytes(), venue.spawn([venue.program, "rotate", "--dir", venue.dir])
        time.sleep(chance.uniform(0, 0.15))
        interrupted.kill()
        interrupted.wait()
        moment = "before" if plan.read_bytes() == before else "after"
        venue.note(f"rotate was killed {moment} it saved the plan", "killed rotate")
        done = venue.operate("rotate")
        require(done.returncode == 0 and "warning" not in done.stderr, f"rotate failed: {done.stderr}")
        if "Step 3" in done.stdout:
            return
        time.sleep(chance.uniform(0, 1.5))


def restart_with(venue: Venue, name: str, file: Path) -> None:
    venue.kill(name)
    own = [file if str(word).endswith(".toml") else word for word in venue.nodes[name]["command"]]
    venue.pids[name] = venue.spawn([*own, "--data-dir", venue.data(name)]).pid


def rotate_a_step(venue: Venue) -> None:
    require(venue.operate("rotate").returncode == 0, "rotate failed")


def rotated_in_haste(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """One archive keeps its first file through two rotations. Then the store moves, and is all that is left."""
    begin(venue, brokers, PRUNING)
    straggler = chance.choice(venue.named("archive"))
    restart_with(venue, straggler, shutil.copy(venue.config(straggler), venue.work / "first.toml"))
    for _ in range(2):
        rotate_in_haste(venue, chance)
        brokers.wait_for_more()
    venue.kill(straggler)
    venue.start()
    judge(venue, brokers)
    require(not venue.objects("set-aside"), f"honest objects were set aside: {venue.objects('set-aside')}")
    parts = [it for it in rehearse(venue)["sources"] if it["name"] in ("backup", "tables", "snapshots")]
    require([it["condition"] for it in parts] == ["whole"] * 3, f"the store is not whole: {parts}")
    venue.stop()
    venue.store = shutil.copytree(venue.store, venue.work / "moved")
    require(init(venue, settings=PRUNING, flags=["--move-store"]).returncode == 0, "init refused the copy")
    venue.start()
    brokers.start()
    rotate_in_haste(venue, chance)
    prove_the_backup(venue, brokers)


def rotated_amid_faults(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """An archive misses the first step, another goes back to its first file, leaders die in the second step, and
    mirrors refill from annexes of three keys."""
    begin(venue, brokers, PRUNING, SITES + MIRRORS)
    mirrors = venue.named("mirror")
    for emptied in mirrors[:2]:
        straggler, relapser, _ = chance.sample(venue.named("archive"), 3)
        files = {name: shutil.copy(venue.config(name), venue.work / f"{name}.toml") for name in (straggler, relapser)}
        restart_with(venue, straggler, files[straggler])
        rotate_a_step(venue)
        time.sleep(2)
        venue.kill(emptied)
        venue.empty(emptied)
        first = leader(venue)
        rotate_a_step(venue)
        time.sleep(chance.uniform(0, 1))
        venue.kill(first)
        venue.start(emptied)
        brokers.wait_for_more(300)
        venue.start(first)
        restart_with(venue, straggler, files[straggler])
        venue.wait_settled("final")
        restart_with(venue, relapser, files[relapser])
        brokers.wait_for_more(300)
        venue.kill(straggler, relapser)
        venue.start()
        venue.wait_healthy()
        rotate_a_step(venue)
        time.sleep(2)
    judge(venue, brokers)
    bodies = [{it.name: it.read_bytes() for it in venue.data(name).rglob("body-*")} for name in mirrors]
    require(bodies[0] and bodies[0] == bodies[1] == bodies[2], "the mirrors hold different bodies")
    prove_the_backup(venue, brokers)


SCENARIOS = [rotated_in_haste, rotated_amid_faults]
