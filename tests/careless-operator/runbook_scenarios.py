"""The operator runs a venue that `init` has made, and follows the runbooks to the letter."""

import json
import shutil
import time

from operator_steps import contents, make_the_archives_prune, must_fail, rehearse, wait_for_a_whole_backup
from venue import PRUNING, require, wait_for
from verdict import judge

SITES = """\
127.0.8.1 sequencer archive ledger gateway resolver poster executor site=east
127.0.8.2 sequencer archive ledger gateway resolver poster executor site=west
127.0.8.3 sequencer archive ledger referee site=north
"""


def init(venue, machines=SITES, settings=()):
    """Makes or changes the venue's files. Its nodes keep their folders under the default names."""
    (venue.work / "machines.txt").write_text(machines)
    shape = ["--base-port", venue.port, "--slot-ms", venue.slot_ms, "--store", f"file://{venue.store}"]
    done = venue.operate("init", venue.work / "machines.txt", *shape, *(f"--set={s}" for s in settings))
    if done.returncode == 0:
        venue.read_cluster_file()
        (venue.dir / "logs").mkdir(exist_ok=True)
        for name, node in venue.nodes.items():
            node["command"] = [venue.program, *node["command"][1:], "--log-file", venue.dir / "logs" / f"{name}.log"]
    return done


def begin(venue, brokers, settings=()):
    require(init(venue, settings=settings).returncode == 0, "init failed")
    venue.start()
    require(venue.operate("bootstrap").returncode == 0, "bootstrap failed")
    brokers.set_up()
    brokers.start()
    brokers.wait_for_more()
    if settings:
        wait_for("a snapshot", lambda: len(venue.objects("snapshots")) > 1, 120)


def restart_in_turn(venue):
    for name in venue.nodes:
        venue.kill(name)
        venue.start(name)
        venue.wait_healthy(name)


def recover(venue, brokers, at_least):
    """The steps of docs/recovery.md for a venue on many machines. Returns the numbers that lost their ids."""
    brokers.stop()
    venue.kill(*(name for name in venue.nodes if name not in venue.named("ledger")))
    rehearse(venue)
    done = venue.operate("recover", "--confirm", "--json")
    venue.note("recovered", "recovery")
    require(done.returncode == 0, f"recover --confirm failed: {done.stdout[-300:]}{done.stderr}")
    report = json.loads(done.stdout)
    require(int(report["kept_through"]) >= at_least, f"recover kept less than the {at_least} that survived: {report}")
    brokers.accept_loss(int(report["kept_through"]))
    for name in venue.named("sequencer", "archive"):
        venue.empty(name)
        shutil.copytree(venue.dir / "data" / name, venue.data(name))
    venue.stop()
    venue.start()
    gaps = [gap for gap in report["bridged"] if gap["from_ledger"]]
    return {seq for gap in gaps for seq in range(int(gap["first"]), int(gap["last"]) + 1)}


def prove_the_backup(venue, brokers):
    backed_up = venue.wait_settled("backed_up")
    venue.kill(*venue.named("sequencer", "archive"))
    venue.empty(*venue.named("sequencer", "archive"))
    judge(venue, brokers, recover(venue, brokers, backed_up))


def site_replaced_in_another(venue, brokers, chance):
    begin(venue, brokers)
    lost = [name for name, node in venue.nodes.items() if "127.0.8.3:" in node["url"]]
    venue.kill(*lost)
    venue.empty(*lost)
    brokers.wait_for_more()
    done = init(venue, SITES.replace("127.0.8.3", "127.0.8.4").replace("north", "west"))
    require(done.returncode == 0 and "west" in done.stdout + done.stderr, f"no warning of the site west: {done}")
    venue.start()
    judge(venue, brokers)
    prove_the_backup(venue, brokers)


def init_without_the_mount(venue, brokers, chance):
    begin(venue, brokers)
    venue.note("the store is unmounted", "wrong mount")
    venue.store.rename(venue.work / "mounted-elsewhere")
    venue.store.mkdir(exist_ok=True)
    init(venue, SITES + "127.0.8.5 executor site=north\n")
    venue.start()
    time.sleep(8)
    require(not contents(venue.store), "adding an executor made a second store in the empty mount point")
    shutil.rmtree(venue.store)
    (venue.work / "mounted-elsewhere").rename(venue.store)
    judge(venue, brokers)
    prove_the_backup(venue, brokers)


def nodes_added(venue, brokers, chance):
    """A gateway, a resolver, a poster and an executor join the running venue, which then depends on them alone."""
    begin(venue, brokers)
    final, before, old_gateways = venue.wait_settled("final"), list(venue.nodes), venue.gateways
    done = init(venue, SITES + "127.0.8.5 gateway resolver poster executor site=north\n")
    require(done.returncode == 0, f"init refused more nodes: {done.stderr}")
    venue.start()
    venue.wait_healthy()
    (added,) = set(venue.gateways) - set(old_gateways)
    wait_for("the new gateway's `final`",
             lambda: int(venue.get("/v1/status", gateway=added)[1].get("final", 0)) > final, 30)
    venue.kill(*(name for name in before if name in venue.named("gateway", "resolver", "poster")))
    brokers.wait_for_more()
    venue.wait_settled()
    venue.start()
    judge(venue, brokers)


def store_moved(venue, brokers, chance):
    begin(venue, brokers, PRUNING)
    venue.kill(*venue.named("archive"))
    old, venue.store = venue.store, venue.work / "moved"
    # The sequencers go on renewing their leases, so a draft may vanish while it is copied.
    shutil.copytree(old, venue.store, ignore=lambda folder, names: names if folder.endswith("drafts") else [])
    require(init(venue, settings=PRUNING).returncode == 0, "init refused the copy")
    venue.start()
    restart_in_turn(venue)
    shutil.rmtree(old)
    judge(venue, brokers)
    prove_the_backup(venue, brokers)


def lose_the_store(venue, settings=()):
    venue.note("the store is lost", "lost store")
    venue.store.rename(venue.work / "lost")
    venue.store = venue.work / "second-store"
    require(init(venue, settings=settings).returncode == 0, "init refused an empty store")


def store_lost_for_good(venue, brokers, chance):
    begin(venue, brokers)
    lose_the_store(venue)
    restart_in_turn(venue)
    require(wait_for_a_whole_backup(venue), "the archives had everything, yet did not fill the new store")
    judge(venue, brokers)
    prove_the_backup(venue, brokers)


def store_lost_after_pruning(venue, brokers, chance):
    begin(venue, brokers, PRUNING)
    brokers.wait_for_more(20000)
    lose_the_store(venue, PRUNING)
    venue.kill(*venue.named("archive"))
    venue.start()
    brokers.wait_for_more()
    brokers.stop()
    judge(venue, brokers, recover(venue, brokers, brokers.highest()))


def store_lost_after_the_archives_pruned(venue, brokers, chance):
    venue.slot_ms = 100  # For the ledger to carry the large rules.
    begin(venue, brokers, PRUNING)
    make_the_archives_prune(venue, through=2000)
    lose_the_store(venue, PRUNING)
    venue.kill(*venue.named("archive"))
    venue.start()
    brokers.wait_for_more()
    venue.wait_settled("backed_up")
    venue.kill(*venue.named("archive"))  # So that the last transactions are in the sequencers' logs alone.
    brokers.wait_for_more(100)
    brokers.stop()
    judge(venue, brokers, recover(venue, brokers, brokers.highest()))


def most_ledgers_lost(venue, brokers, chance):
    begin(venue, brokers)
    venue.wait_settled("final")
    survivor, *lost = chance.sample(venue.named("ledger"), 3)
    venue.kill(*lost)
    venue.empty(*lost)
    venue.start()
    must_fail(venue, "bootstrap")
    brokers.wait_for_more()
    venue.kill(survivor, *lost)
    for name in lost:
        shutil.rmtree(venue.data(name) / "disk", ignore_errors=True)
        shutil.copytree(venue.data(survivor) / "disk", venue.data(name) / "disk")
    venue.start()
    judge(venue, brokers)


SCENARIOS = [
    site_replaced_in_another, init_without_the_mount, store_moved, store_lost_for_good, store_lost_after_pruning,
    store_lost_after_the_archives_pruned, most_ledgers_lost, nodes_added,
]
