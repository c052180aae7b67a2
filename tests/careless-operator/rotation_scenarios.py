"""The store's key is replaced in haste, and the store must stay whole."""

import random
import shutil
import time

from brokers import Brokers
from operator_steps import rehearse
from runbook_scenarios import begin, init, prove_the_backup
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


def rotated_in_haste(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    """One archive keeps its first file through two rotations. Then the store moves, and is all that is left."""
    begin(venue, brokers, PRUNING)
    straggler = chance.choice(venue.named("archive"))
    command, first_file = venue.nodes[straggler]["command"], venue.work / "first.toml"
    shutil.copy(venue.config(straggler), first_file)
    venue.kill(straggler)
    own = [first_file if str(word).endswith(".toml") else word for word in command]
    venue.pids[straggler] = venue.spawn([*own, "--data-dir", venue.data(straggler)]).pid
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


SCENARIOS = [rotated_in_haste]
