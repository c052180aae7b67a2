"""The operator forgets a mount, spoils the store, or lets a disk fill."""

import itertools
import json
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from brokers import Brokers, code_of
from operator_steps import (
    begin,
    contents,
    flip_a_bit,
    lose_every_disk,
    make_unreadable,
    rehearse,
    wait_for_a_whole_backup,
)
from venue import PRUNING, Venue, require, wait_for
from verdict import judge


def mount_forgotten_on_one(venue, brokers, chance):
    stranger = Venue(venue.program, venue.work, venue.port)
    stranger.dir, stranger.store = venue.work / "stranger", venue.work / "stranger/store"
    stranger.up()
    stranger.stop()
    (venue.work / "unmounted").mkdir()
    begin(venue, brokers)
    brokers.start()
    for wrong in (venue.work / "unmounted", stranger.dir / "store", venue.work / "no-such-folder"):
        before, victims = contents(wrong), ("archive-0", "sequencer-0")
        venue.kill(*victims)
        for name in victims:
            venue.point_at_store(name, wrong)
        venue.start()
        time.sleep(8)
        require(contents(wrong) == before, f"a node wrote to {wrong}")
        # A sequencer need not reach the store at all, and so may be healthy while there is no such folder.
        for name in victims if wrong.exists() else ["archive-0"]:
            require(venue.health(name)[0] != 200, f"{name} is healthy with {wrong} for its store")
        anchored = venue.stage("anchored")
        require(int(rehearse(venue)["kept_through"]) >= anchored, "the true store lacks what is anchored")
    venue.kill(*victims)
    for name in victims:
        venue.point_at_store(name, venue.store)
    venue.start()
    judge(venue, brokers, lose_every_disk(venue, brokers))


def mount_lost_everywhere(venue, brokers, chance):
    begin(venue, brokers, PRUNING)
    brokers.start()
    venue.note("the store is unmounted", "wrong mount")
    venue.store.rename(venue.work / "mounted-elsewhere")
    venue.store.mkdir(exist_ok=True)
    time.sleep(4)
    frozen, sequenced = venue.stage("backed_up"), venue.stage("sequenced")
    brokers.wait_for_more(6000)
    require(frozen == venue.stage("backed_up") < sequenced, "backed_up went on without a store")
    require(venue.stage("anchored") < sequenced, "batches were anchored without a backup")
    require(all(venue.health(name)[0] != 200 for name in venue.named("archive")), "healthy without a store")
    venue.kill(*venue.named("archive"))
    venue.start()
    brokers.probe(6)
    require(not contents(venue.store), f"a node wrote to the empty mount point: {list(contents(venue.store))}")
    shutil.rmtree(venue.store)
    (venue.work / "mounted-elsewhere").rename(venue.store)
    judge(venue, brokers)
    judge(venue, brokers, lose_every_disk(venue, brokers))


def up_with_the_wrong_store(venue, brokers, chance):
    begin(venue, brokers)
    venue.wait_settled()
    venue.stop()
    true_store, typo = venue.store, venue.work / "typo"
    typo.mkdir()
    venue.store = typo
    venue.note("up is given a mistyped store", "wrong mount")
    require(not venue.try_up() and not contents(typo), "up made a store for a folder that was not new")
    venue.store = true_store
    venue.store.rename(venue.work / "away")
    venue.store.mkdir()
    require(not venue.try_up() and not contents(venue.store), "up claimed the empty mount point")
    venue.store.rmdir()
    (venue.work / "away").rename(venue.store)
    venue.up()
    judge(venue, brokers)


def store_put_back_while_it_runs(venue, brokers, chance):
    begin(venue, brokers)
    venue.wait_settled()
    venue.stop()
    venue.copy("old")
    venue.up()
    brokers.trade(6000)
    venue.wait_settled()
    brokers.start()
    venue.put_back("old", "store")
    brokers.wait_for_more(6000)
    require(wait_for_a_whole_backup(venue), "the archives had everything, yet did not mend the store")
    judge(venue, brokers)
    judge(venue, brokers, lose_every_disk(venue, brokers))


def spoil(venue, chance, folder, harm):
    objects = [path for path in venue.objects(folder) if not path.name.startswith(".") and "#" not in path.name]
    if len(objects) < 2:
        return
    victim = chance.choice(objects)
    other = chance.choice([path for path in objects if path != victim])
    venue.note(f"{harm} {victim} ({other.name})", "spoilt object")
    try:
        if harm == "delete":
            victim.unlink()
        elif harm == "flip":
            flip_a_bit(victim, chance)
        else:
            victim.write_bytes(other.read_bytes() if harm == "overwrite" else victim.read_bytes()[:-9])
    except FileNotFoundError:
        venue.note("the venue had just removed it")


def objects_spoilt(venue, brokers, chance):
    begin(venue, brokers, count=6000)
    brokers.start()
    for harm in ("overwrite", "flip", "delete", "truncate"):
        for folder in ("backup", "transactions", "legs", "index/lines", "index/references", "index/manifests"):
            spoil(venue, chance, folder, harm)
        brokers.probe(3)
        venue.kill(*venue.named(chance.choice(["archive", "resolver"])))
        venue.start()
        require(wait_for_a_whole_backup(venue), "the archives had everything, yet did not mend the store")
    judge(venue, brokers)
    judge(venue, brokers, lose_every_disk(venue, brokers))


def objects_unreadable(venue, brokers, chance):
    begin(venue, brokers, count=6000)
    venue.wait_settled()
    brokers.start()
    folders = ("backup/0/pieces", "transactions", "legs", "index/lines", "index/references")
    victims = [chance.choice(venue.objects(folder)[:2]) for folder in folders]
    for victim in victims:
        venue.note(f"{victim} cannot be read", "spoilt object")
        make_unreadable(victim)
    flip_a_bit(venue.objects("backup/0/pieces")[2], chance)  # Damage behind such an object must be found too.
    brokers.probe(3)
    if (done := venue.operate("recover", "--json")).returncode == 0:
        require(int(json.loads(done.stdout)["kept_through"]) > 6000, "recover stopped at an object that cannot be read")
    else:
        # It must not bridge a gap over an unreadable piece, and no archive need have come to that one yet.
        is_due = "may hold what a gap" in done.stderr and victims[0].name in done.stderr
        require(is_due, f"the venue cannot be recovered: {done.stderr}")
        wait_for("the piece to be stored again", lambda: victims[0].is_file() and not victims[0].is_symlink())
    require(int(rehearse(venue)["kept_through"]) > 6000, "recover stopped at an object that cannot be read")
    require(wait_for_a_whole_backup(venue), "the archives had everything, yet did not mend the store")
    venue.kill("archive-0")
    venue.empty("archive-0")
    venue.start()
    judge(venue, brokers)
    judge(venue, brokers, lose_every_disk(venue, brokers))


def strays_in_the_store(venue, brokers, chance):
    """Somebody with no key leaves files in every folder, under odd names and under true ones with other numbers."""
    begin(venue, brokers, PRUNING, 6000)
    brokers.start()
    for folder, model in {path.parent: path for path in venue.objects("") if "drafts" not in path.parts}.items():
        names = {".DS_Store", "Thumbs.db", "_$folder$", "é x%2F", f"{model.name}.bak", f"copy of {model.name}"}
        for number in re.finditer(r"\d+", model.name):
            for other in (0, int(number[0]) + 10**6, 10 ** len(number[0]) - 1, 2**40, 2**63, 2**64 - 1):
                names.add(f"{model.name[: number.start()]}{other:0{len(number[0])}}{model.name[number.end() :]}")
        for name in sorted(names):
            if folder != venue.store and not (folder / name).exists():
                venue.note(f"add {folder / name}", "stray object")
                (folder / name).write_bytes(chance.randbytes(chance.choice([0, 0, 7, 500])))
    for victims in (["archive-0", "sequencer-0"], venue.named("archive", "resolver")):
        brokers.wait_for_more()
        rehearse(venue)
        venue.kill(*victims)
        venue.empty(*victims)
        venue.start()
        venue.wait_healthy()
    judge(venue, brokers)
    judge(venue, brokers, lose_every_disk(venue, brokers))


def index_spoilt_for_empty_archives(venue, brokers, chance):
    """The archives have refilled from a snapshot, so all that is older can come only from the store."""
    begin(venue, brokers, PRUNING, 15000)
    for harm in ("overwrite", "flip", "delete"):
        venue.wait_settled()
        victims = venue.named("archive", "resolver")
        venue.kill(*victims)
        venue.empty(*victims)
        for folder in ("legs", "index/lines", "index/references", "index/brokers", "index/manifests"):
            spoil(venue, chance, folder, harm)
        venue.start()
        brokers.trade(3000)
    judge(venue, brokers)


def folders_of_the_store_deleted(venue, brokers, chance):
    begin(venue, brokers, count=4000)
    brokers.start()
    for folder in ("index", "backup", "legs", "transactions", "snapshots", "leases"):
        snapshot = int(rehearse(venue)["executed_after"])
        venue.note(f"delete {folder}", "spoilt object")
        shutil.rmtree(venue.store / folder, ignore_errors=True)
        brokers.wait_for_more()
        require(wait_for_a_whole_backup(venue, snapshot), f"the archives had everything, yet did not mend {folder}")
    judge(venue, brokers)
    judge(venue, brokers, lose_every_disk(venue, brokers))


def snapshots_spoilt(venue, brokers, chance):
    begin(venue, brokers, PRUNING, 15000)
    first = 0
    for harm in ("flip", "overwrite", "delete"):
        venue.wait_settled()
        for _ in range(len(venue.objects("snapshots"))):
            spoil(venue, chance, "snapshots", harm)
        snapshots = [int(path.name) for path in venue.objects("backup/0/snapshots")]
        first = first or min(snapshots, default=0)
        spoil(venue, chance, "backup", harm)
        # The first may stay damaged only once `recover` starts from a later one.
        wait_for_a_whole_backup(venue, first and max([first + 1, *snapshots]))
        brokers.trade()
    judge(venue, brokers, lose_every_disk(venue, brokers))


def tables_lost_beyond_mending(venue, brokers, chance):
    """Old history is in the store alone, and is lost there. The venue may say so, but not that it never was."""
    begin(venue, brokers, PRUNING, 15000)
    venue.wait_settled()
    time.sleep(10)
    venue.stop()
    venue.copy("true")
    for folders in (["transactions"], ["transactions", "legs", "index"]):
        venue.empty(*venue.named("archive"))
        venue.note(f"delete {folders}", "spoilt object")
        for folder in folders:
            shutil.rmtree(venue.store / folder, ignore_errors=True)
        venue.start()
        brokers.probe(15)
        wait_for_a_whole_backup(venue)
        venue.stop()
    brokers.reads = [read for read in brokers.reads if code_of(read[2].body) != "pruned"]
    for request in brokers.requests:
        request.copies = [copy for copy in request.copies if code_of(copy.body) != "pruned"]
    for folder in ("transactions", "legs", "index"):
        shutil.copytree(venue.work / "true/store" / folder, venue.store / folder, dirs_exist_ok=True)
    venue.up()
    judge(venue, brokers)


def copy_started_on_the_live_store(venue, brokers, chance):
    """A copy of the venue's folder is started on other ports, to try something out, and finds the live store."""
    begin(venue, brokers)
    venue.wait_settled()
    venue.stop()
    twin = Venue(venue.program, venue.work, venue.port + 40)
    twin.dir = venue.work / "twin"
    shutil.copytree(venue.dir, twin.dir, ignore=shutil.ignore_patterns("store"))
    try:
        venue.note("a copy is started", "wrong command")
        with ThreadPoolExecutor() as pool:
            is_up = list(pool.map(Venue.try_up, [venue, twin]))
        if all(is_up):
            experiments = Brokers(twin)
            experiments.amounts = itertools.count(500_000)
            experiments.probe(1)
            brokers.probe(1)
            experiments.probe(5)
    finally:
        twin.stop()
    venue.start()
    brokers.probe(10)
    if all(venue.health(name)[0] == 200 for name in venue.nodes):
        judge(venue, brokers)
        judge(venue, brokers, lose_every_disk(venue, brokers))
    else:
        venue.note(f"it noticed: {[venue.health(name) for name in venue.nodes]}")


def disks_fill(venue, brokers, chance):
    """Mounts small disks, and so needs the right to: run it under `unshare --mount`."""
    begin(venue, brokers)
    venue.stop()
    venue.copy("before")
    names, mounted = venue.named("sequencer", "archive"), []
    try:
        for name in names:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "disk", venue.data(name)], check=True)
            mounted.append(venue.data(name))
            shutil.copytree(venue.work / "before/data" / name, venue.data(name), dirs_exist_ok=True)
        venue.up()
        brokers.start()

        def fill(victims, left):
            for name in victims:
                venue.note(f"leave {left} bytes to {name}", "full disk")
                junk = venue.data(name) / f"junk-{left}"
                size = shutil.disk_usage(venue.data(name)).free - left
                subprocess.run(["dd", "if=/dev/zero", f"of={junk}", "bs=4k", f"count={size // 4096 + 1}"],
                               capture_output=True)

        for left in (50 << 20, 0):
            for victims in (names, venue.named("sequencer"), venue.named("archive")):
                fill(victims, left)
                wait_for("a refusal", lambda: brokers.send(brokers.new_request()).status != 200, 30)
                brokers.probe(4)
                code = code_of(brokers.send(brokers.new_request()).body)
                require(code == "storage_full" or code and not left, f"nearly full disks gave {code}")
                require(not left or brokers.send(brokers.requests[0]).status == 200, "a repeat was refused")
                require(all(map(venue.is_up, names)), "a node died of its full disk")
                for name in victims:
                    (venue.data(name) / f"junk-{left}").unlink()
                venue.wait_healthy()
                brokers.wait_for_more(500)
        judge(venue, brokers)
    finally:
        venue.stop()
        for folder in mounted:
            subprocess.run(["umount", folder], check=True)


SCENARIOS = [
    mount_forgotten_on_one, mount_lost_everywhere, store_put_back_while_it_runs, objects_spoilt,
    index_spoilt_for_empty_archives, folders_of_the_store_deleted, snapshots_spoilt, tables_lost_beyond_mending,
    copy_started_on_the_live_store, up_with_the_wrong_store, disks_fill, objects_unreadable, strays_in_the_store,
]
