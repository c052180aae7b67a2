"""The operator runs a venue that `init` has made, and follows the runbooks to the letter."""

import contextlib
import json
import shutil
import subprocess
import time

from brokers import Request, code_of, new_id, time_of_id
from operator_steps import (
    contents,
    large_rule,
    make_the_archives_prune,
    must_fail,
    rehearse,
    take_out_pruned,
    wait_for_a_whole_backup,
    word_on_folders,
)
from venue import PRUNING, require, wait_for
from verdict import judge

SITES = """\
127.0.8.1 sequencer archive ledger gateway resolver poster executor site=east
127.0.8.2 sequencer archive ledger gateway resolver poster executor site=west
127.0.8.3 sequencer archive ledger referee site=north
"""
MIRRORS = """\
127.0.8.5 mirror site=east
127.0.8.6 mirror site=west
127.0.8.7 mirror site=north
"""


def init(venue, machines=SITES, settings=(), flags=()):
    """Makes or changes the venue's files. Its nodes keep their folders under the default names."""
    shape = ["--base-port", venue.port, "--slot-ms", venue.slot_ms, "--store", f"file://{venue.store}", *flags]
    return venue.try_init(machines, *shape, *(f"--set={s}" for s in settings))


def begin(venue, brokers, settings=(), machines=SITES, flags=()):
    require(init(venue, machines, settings, flags).returncode == 0, "init failed")
    venue.start()
    require(venue.operate("bootstrap").returncode == 0, "bootstrap failed")
    brokers.set_up()
    brokers.start()
    brokers.wait_for_more()
    if "archive.history_batches=10" in settings:
        wait_for("a snapshot", lambda: len(venue.objects("snapshots")) > 1, 120)


def restart_in_turn(venue):
    for name in venue.nodes:
        venue.kill(name)
        venue.start(name)
        venue.wait_healthy(name)


def recover(venue, brokers, at_least, overlooked=()):
    """The steps of docs/operators/recovery.md for a venue on many machines. Returns the numbers that lost their ids."""
    brokers.stop()
    venue.kill(*(name for name in venue.nodes if name not in [*venue.named("ledger"), *overlooked]))
    done = venue.operate("recover", "--confirm", "--json", *word_on_folders(rehearse(venue)))
    venue.note("recovered", "recovery")
    require(done.returncode == 0, f"recover --confirm failed: {done.stdout[-300:]}{done.stderr}")
    report = json.loads(done.stdout)
    require(int(report["kept_through"]) >= at_least, f"recover kept less than the {at_least} that survived: {report}")
    brokers.accept_loss(int(report["kept_through"]))
    for name in venue.named("sequencer", "archive"):
        venue.empty(name)
        shutil.copytree(venue.dir / "data" / name, venue.data(name))
    venue.kill(*(name for name in venue.pids if name not in overlooked))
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


@contextlib.contextmanager
def small_disks_for_the_sequencers(venue):
    """This needs the right to mount: run it under `unshare --mount`. Yields a way to ask for the least free bytes."""
    venue.slot_ms = 48  # For the ledger to carry the large rules.
    require(init(venue).returncode == 0, "init failed")
    with contextlib.ExitStack() as mounts:
        disks = [venue.data(name) for name in venue.named("sequencer")]
        for disk in disks:
            disk.mkdir(parents=True, exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "disk", disk], check=True)
            mounts.callback(subprocess.run, ["umount", disk], check=True)
        mounts.callback(venue.stop)
        yield lambda: min(shutil.disk_usage(disk).free for disk in disks)


def add_a_megabyte(venue, gateway, first_rule=None):
    """Returns the code of the refusal, if any. Given a first number, the rules are new, and so the state grows too."""
    time.sleep(0.1)
    txs = [large_rule(first_rule + place if first_rule else 9) for place in range(17)]
    return code_of(venue.ask(gateway, "/v1/transactions", venue.keys["0"], {"id": new_id(), "txs": txs})[1])


def added_gateway_brakes(venue, brokers, chance):
    """The store is away, and the sequencers' disks fill through a gateway that was not there when they started."""
    with small_disks_for_the_sequencers(venue) as least_free:
        begin(venue, brokers)
        old_gateways = venue.gateways
        require(init(venue, SITES + "127.0.8.5 gateway site=north\n").returncode == 0, "init refused another gateway")
        venue.start()
        venue.wait_healthy()
        (added,) = set(venue.gateways) - set(old_gateways)
        venue.note("the store is away", "lost store")
        venue.store.rename(venue.work / "away")
        applied = [request for request in brokers.requests if request.acknowledgements()]

        def pay_and_fill():
            if brokers.send(request := brokers.new_request(), old_gateways[0]).status == 200:
                applied.append(request)
            return add_a_megabyte(venue, added)

        is_braked = any(pay_and_fill() == "storage_full" for _ in range(150))
        require(is_braked, f"the new gateway never said `storage_full`, and {least_free() >> 20} MiB are free")
        require(brokers.send(applied[-1], added).status == 200, f"a fresh repeat was refused: {applied[-1]}")
        # An id that is over a minute old may need the store, and then the venue cannot tell.
        copy, old_id = brokers.send(applied[0], added), applied[0].reference.get("id")
        cannot_tell = code_of(copy.body) == "unavailable" and old_id and time.time() - time_of_id(old_id) > 60
        require(copy.status == 200 or cannot_tell, f"an old repeat was refused: {applied[0]}")
        brokers.probe(3)
        require(least_free() > 0 and all(map(venue.is_up, venue.nodes)), "a disk has filled, or a node has died")
        (venue.work / "away").rename(venue.store)
        wait_for("the new gateway to serve", lambda: brokers.send(brokers.new_request(), added).status == 200, 60)
        judge(venue, brokers)


def disks_fill_with_no_fault(venue, brokers, chance):
    """The state grows as large as the sequencers' disks, so no checkpoint falls due by itself before they are full."""
    with small_disks_for_the_sequencers(venue):
        begin(venue, brokers)
        for turn in range(260):
            if add_a_megabyte(venue, venue.gateways[0], 10 + turn % 100 * 17) == "storage_full":
                venue.note("the sequencers' disks are full", "full disk")
                venue.wait_settled()
                wait_for("the end of `storage_full`", lambda: brokers.send(brokers.new_request()).status == 200, 60)
        require(venue.deeds["full disk"], "the disks never filled, so this shows nothing")
        judge(venue, brokers)


def store_moved(venue, brokers, chance):
    begin(venue, brokers, PRUNING)
    venue.kill(*venue.named("archive"))
    old, venue.store = venue.store, venue.work / "moved"
    # The sequencers go on renewing their leases, so a draft may vanish while it is copied.
    shutil.copytree(old, venue.store, ignore=lambda folder, names: names if folder.endswith("drafts") else [])
    require(init(venue, settings=PRUNING).returncode != 0, "init moved the store unasked")
    require(init(venue, settings=PRUNING, flags=["--move-store"]).returncode == 0, "init refused the copy")
    venue.start()
    restart_in_turn(venue)
    shutil.rmtree(old)
    judge(venue, brokers)
    prove_the_backup(venue, brokers)


def lose_the_store(venue, settings=()):
    venue.note("the store is lost", "lost store")
    venue.store.rename(venue.work / "lost")
    venue.store = venue.work / "second-store"
    require(init(venue, settings=settings, flags=["--move-store"]).returncode == 0, "init refused an empty store")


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
    archives = venue.named("archive")
    venue.kill(*archives)
    lost_at = time.monotonic()  # Until the archives start on the new store, the old one is merely away.
    venue.start()
    brokers.wait_for_more()
    venue.wait_settled("backed_up")
    # The first archive to have a transaction answers for it, so all is there from where any of them begins.
    pruned_through = int(min(venue.metric(name, "pruned_seq") for name in archives))
    for seq in (1, 2000, pruned_through, pruned_through + 1):
        brokers.look("entry", seq, f"/v1/transactions/{seq}")
        brokers.look("statement", 10, f"/v1/accounts/10/statement?from={seq}&limit=200")
    named = sorted((r for r in brokers.requests if "id" in r.reference and r.acknowledgements()), key=Request.first_seq)
    edge = sum(request.first_seq() <= pruned_through for request in named)
    for request in [named[0], *named[edge - 5 : edge + 5]]:
        brokers.look("request", request, f"/v1/requests/{request.reference['id']}")
    venue.kill(*archives)  # So that the last transactions are in the sequencers' logs alone.
    brokers.wait_for_more(100)
    brokers.stop()
    pruned = take_out_pruned(brokers, lost_at, pruned_through)
    venue.note(f"the archives have pruned {pruned_through}, and {len(pruned)} reads were told so: {pruned[-3:]}")
    anonymous = recover(venue, brokers, brokers.highest())
    venue.wait_healthy()
    for kind, subject, read in pruned:
        # The base ledger has no ids, so a lookup of one that it replaced may stay `unavailable`, but not `pruned`.
        if kind != "request" or subject.first_seq() not in anonymous:
            reader = subject.broker if kind == "request" else 0
            require(venue.get(read.path, reader)[0] == 200, f"{read.path} is still not served after the recovery")
        brokers.look(kind, subject, read.path)
    judge(venue, brokers, anonymous)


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
    store_lost_after_the_archives_pruned, most_ledgers_lost, nodes_added, added_gateway_brakes,
    disks_fill_with_no_fault,
]
