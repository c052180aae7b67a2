"""The operator runs `recover` at the wrong time, in the wrong place, or with too little."""

import json
import shutil
import signal
import time

from brokers import code_of
from operator_steps import (
    begin,
    contents,
    flip_a_bit,
    leader,
    lose_every_disk,
    must_fail,
    must_stay_revoked,
    recover,
    rehearse,
)
from venue import PRUNING, call, require
from verdict import judge


def spare_folder(venue):
    spare = venue.work / "spare"
    spare.mkdir()
    shutil.copy(venue.dir / "plan.json", spare)
    return spare


def rehearsed_beside_the_live_venue(venue, brokers, chance):
    begin(venue, brokers, PRUNING)
    spare, owners = spare_folder(venue), venue.objects("owner", "generations")
    plan = contents(spare)
    brokers.start()
    for folder in [venue.dir, spare] * 10:
        backed_up = venue.stage("backed_up")
        report = rehearse(venue, folder)
        require(int(report["certain_through"]) >= backed_up, f"{backed_up} was backed up, but {report}")
        require(all(source["condition"] != "damaged" for source in report["sources"]), f"a false alarm: {report}")
        time.sleep(chance.random())
    must_fail(venue, "recover", "--confirm")
    brokers.stop()
    time.sleep(16)
    require(venue.run("recover", "--dir", spare, "--confirm").returncode != 0, "an idle venue was taken over")
    for name in venue.named("archive"):
        venue.kill(name)
    require(venue.run("recover", "--dir", spare, "--confirm").returncode != 0, "taken over for lack of archives")
    venue.start()
    require(contents(spare) == plan and venue.objects("owner", "generations") == owners, "recover changed something")
    judge(venue, brokers)


def take_over(venue, spare, *flags):
    done = venue.run("recover", "--dir", spare, "--confirm", "--json", *flags)
    venue.note("taken over", "recovery")
    require(done.returncode == 0, f"the take-over failed: {done.stdout[-400:]} {done.stderr}")
    return int(json.loads(done.stdout)["kept_through"])


def move_to(venue, brokers, spare, kept):
    """Stops the old site, which lends its ledger to the new one."""
    venue.stop()
    for name in venue.named("ledger"):
        shutil.rmtree(spare / "data" / name, ignore_errors=True)
        shutil.copytree(venue.data(name), spare / "data" / name)
    brokers.accept_loss(kept)
    venue.dir = spare
    venue.up()


def taken_over(venue, brokers, chance):
    begin(venue, brokers)
    spare = spare_folder(venue)
    brokers.start()
    brokers.wait_for_more()
    backed_up = venue.stage("backed_up")
    kept = take_over(venue, spare, "--take-over")
    require(kept >= backed_up, f"{backed_up} was backed up, and {kept} kept")
    time.sleep(5)
    brokers.stop()
    require(brokers.probe(3) == 0, "the old generation goes on acknowledging")
    venue.start()
    require(brokers.probe(5) == 0, "the old generation acknowledges again after a restart")
    venue.stop()
    require(not venue.try_up(), "up started an old generation")
    if brokers.highest() > kept:
        must_fail(venue, "recover", "--confirm")  # These folders hold what the first recovery did not keep.
    move_to(venue, brokers, spare, kept)
    judge(venue, brokers)


def recovered_while_it_was_paused(venue, brokers, chance):
    begin(venue, brokers)
    spare, site = spare_folder(venue), [name for name in venue.nodes if name not in venue.named("ledger")]
    brokers.start()
    brokers.wait_for_more()
    for name in site:
        venue.signal(name, signal.SIGSTOP)
    require(venue.run("recover", "--dir", spare, "--confirm").returncode != 0, "a venue that only hangs was taken over")
    kept = take_over(venue, spare, "--take-over")
    for name in site:
        venue.signal(name, signal.SIGCONT)
    time.sleep(5)
    brokers.stop()
    require(brokers.probe(3) == 0, "the old generation goes on acknowledging")
    move_to(venue, brokers, spare, kept)
    judge(venue, brokers)


def recovered_beside_a_venue_without_its_store(venue, brokers, chance):
    """The venue trades on without its store, so its lease runs out. The operator still sees the store."""
    begin(venue, brokers)
    spare = spare_folder(venue)
    brokers.start()
    for name in venue.named("sequencer", "archive"):
        venue.kill(name)
        venue.point_at_store(name, venue.work / "no-such-folder")
        venue.start()
        if name in venue.named("sequencer"):
            venue.wait_healthy(name)
    time.sleep(12)
    brokers.wait_for_more()
    require(venue.run("recover", "--dir", spare, "--confirm").returncode != 0, "a venue that trades was taken over")
    brokers.wait_for_more()
    kept = take_over(venue, spare, "--take-over")
    brokers.stop()
    require(brokers.probe(3) == 0, "the old generation goes on acknowledging")
    move_to(venue, brokers, spare, kept)
    judge(venue, brokers)


def folders_under_other_names(venue, brokers, chance):
    """The store is away for the last transactions, so only the folders hold them."""
    begin(venue, brokers)
    venue.store.rename(venue.work / "away")
    brokers.trade()
    venue.stop()
    shutil.rmtree(venue.store, ignore_errors=True)
    must_fail(venue, "recover", "--confirm")
    (venue.work / "away").rename(venue.store)
    venue.data("sequencer-0").rename(venue.dir / "config/sequencer-0.data")
    venue.data("sequencer-1").rename(venue.dir / "data/from the second machine")
    venue.empty("sequencer-2", *venue.named("archive"))
    recover(venue, brokers, brokers.highest())
    judge(venue, brokers)


def overruled_tail(venue, brokers, chance):
    """A leader writes on alone and is overruled. Then only its disk survives, first with the store and then without."""
    begin(venue, brokers)
    for store_has_the_rest in (True, False):
        committed, alone = venue.wait_settled(), leader(venue)
        others = [name for name in venue.named("sequencer") if name != alone]
        if not store_has_the_rest:
            venue.kill(*venue.named("archive"))
        # The leader's messages wait before they leave, so those of its last moments die with it.
        venue.edit_config(alone, lambda text: text + "\n[faults]\ndelay_ms = 25\n")
        brokers.start(senders=12)
        time.sleep(2)
        venue.kill(alone)
        venue.cut([])
        brokers.wait_for_more()
        brokers.stop()
        if store_has_the_rest:
            committed = venue.wait_settled("backed_up")
        venue.stop()
        venue.empty(*others, *venue.named("archive"))
        plan = rehearse(venue)
        certain, kept = int(plan["certain_through"]), int(plan["kept_through"])
        require(certain >= committed, f"{committed} transactions are in the store, but {plan}")
        require(kept == committed or not store_has_the_rest, f"an overruled tail was kept: {plan}")
        brokers.accept_loss(certain)
        recover(venue, brokers, committed, "--take-over")
    judge(venue, brokers)


def recovered_again_and_again(venue, brokers, chance):
    begin(venue, brokers, PRUNING)
    for _ in range(4):
        brokers.start()
        brokers.wait_for_more()
        backed_up = venue.stage("backed_up")
        venue.stop()
        brokers.stop()
        venue.empty(*chance.sample(venue.named("sequencer"), 2), *venue.named("archive"))
        for _ in range(4):
            interrupted = venue.spawn([venue.program, "recover", "--dir", venue.dir, "--confirm", "--take-over"])
            time.sleep(chance.uniform(0.02, 0.5))
            venue.note("recover is interrupted", "interrupted command")
            interrupted.kill()
            interrupted.wait()
        recover(venue, brokers, backed_up, "--take-over")
    judge(venue, brokers)


def copies_from_before_a_recovery(venue, brokers, chance):
    begin(venue, brokers)
    venue.wait_settled()
    venue.stop()
    venue.copy("old")
    shutil.copy(venue.dir / "plan.json", venue.work / "old")
    recover(venue, brokers, brokers.highest(), "--take-over")
    brokers.trade()
    venue.wait_settled()
    venue.stop()
    venue.copy("true")
    venue.put_back("old", *venue.named("sequencer", "archive"))
    require(not venue.try_up(), "up started the folders of an old generation")
    venue.put_back("true", *venue.named("sequencer", "archive"))
    venue.put_back("old", "store")
    require(not venue.try_up(), "up started with a store from before the recovery")
    venue.put_back("true", "store")
    venue.put_back("old", "sequencer-0", "sequencer-1", "archive-0")
    shutil.copy(venue.work / "old/plan.json", venue.dir)
    recover(venue, brokers, brokers.highest(), "--take-over")
    judge(venue, brokers)


def hole_in_the_backup(venue, brokers, chance, folders=()):
    """Pieces are spoilt when no archive is left to mend them, and a key was revoked in the hole."""
    begin(venue, brokers)
    key = venue.get("/v1/keys", body={"broker": 1})[1]
    brokers.trade()
    revoked = call(venue.gateways[0], f"/v1/keys/{key['id']}", venue.keys["0"], method="DELETE")
    require(revoked[0] in (200, 204), f"revoking a key gave {revoked}")
    brokers.trade()
    last = venue.wait_settled()
    venue.stop()
    venue.empty(*venue.named("sequencer", "archive"))
    for piece in venue.objects("backup/0/pieces")[3:]:
        venue.note(f"spoil {piece}", "spoilt object")
        flip_a_bit(piece, chance) if chance.random() < 0.5 else piece.unlink()
    for folder in folders:
        shutil.rmtree(venue.store / folder)
    require(any(source["condition"] == "damaged" for source in rehearse(venue)["sources"]), "no damage was listed")
    anonymous = recover(venue, brokers, last, "--take-over")
    must_stay_revoked(venue, key["key"])
    return anonymous


def bridged_from_the_tables(venue, brokers, chance):
    require(not hole_in_the_backup(venue, brokers, chance), "the tables had all, yet the ledger was used")
    judge(venue, brokers)


def bridged_from_the_ledger(venue, brokers, chance):
    anonymous = hole_in_the_backup(venue, brokers, chance, ["transactions", "legs", "index"])
    judge(venue, brokers, anonymous)
    judge(venue, brokers, anonymous | lose_every_disk(venue, brokers))
    # Once more with no snapshot, so that the gap now comes from the tables, where it has no ids.
    last = venue.wait_settled()
    venue.stop()
    venue.empty(*venue.named("sequencer", "archive"))
    for folder in ("backup", "snapshots"):
        shutil.rmtree(venue.store / folder)
    judge(venue, brokers, anonymous | recover(venue, brokers, last, "--take-over"))


def submit_again_after_a_gap(venue, brokers, chance):
    """After a recovery from the ledger a stream may be refused, but none of its numbers may be applied again."""
    begin(venue, brokers)
    venue.wait_settled()
    venue.stop()
    venue.copy("old")
    venue.up()
    file = venue.work / "payments.jsonl"
    file.write_text("".join(json.dumps({**brokers.transaction(2), "by": 2}) + "\n" for _ in range(1000)))
    submit = ["submit", file, "--stream", "payments", "--for", 2]
    venue.client(*submit)
    last = venue.wait_settled()
    venue.stop()
    venue.put_back("old", "store", *venue.named("sequencer", "archive"))
    recover(venue, brokers, last, "--take-over")
    venue.run(*submit, "--timeout", 20, "--cluster", venue.dir / "cluster.json")
    again = venue.stage("sequenced") - last
    require(again == 0, f"{again} lines of a file were applied a second time")


def stall_until_recovered(venue, brokers, stage, folders=()):
    """Old history is gone from the archives and the backup. That must show, and a recovery must end it."""
    begin(venue, brokers, PRUNING, 15000)
    venue.wait_settled()
    venue.stop()
    before = len(brokers.reads)
    venue.empty(*venue.named("archive"))
    for piece in venue.objects("backup/0/pieces")[1:3]:
        piece.unlink()
    for folder in folders:
        shutil.rmtree(venue.store / folder)
    venue.start()
    require(brokers.probe(15) > 0, "trading has stopped")
    time.sleep(5)
    is_stalled = venue.stage(stage) < venue.stage("executed")
    health = [venue.health(name) for name in venue.named("archive")]
    venue.note(f"is `{stage}` stalled? {is_stalled}; {health}")
    require(not is_stalled or all(status != 200 for status, _ in health), f"healthy though `{stage}` has stalled")
    venue.stop()
    if folders:
        # Until the recovery, that is the documented answer about history which the store has lost.
        brokers.reads[before:] = [read for read in brokers.reads[before:] if code_of(read[2].body) != "pruned"]
    anonymous = recover(venue, brokers, brokers.highest(), "--take-over")
    judge(venue, brokers, anonymous)


def archives_lost_over_a_hole(venue, brokers, chance):
    stall_until_recovered(venue, brokers, "published")


def tables_lost_for_good(venue, brokers, chance):
    stall_until_recovered(venue, brokers, "stored", ["transactions", "legs", "index"])


def too_little_is_left(venue, brokers, chance):
    begin(venue, brokers)
    venue.wait_settled()
    venue.stop()
    venue.copy("old")
    venue.up()
    brokers.trade()
    venue.kill(*venue.named("poster"))
    brokers.trade()
    venue.wait_settled("backed_up", "stored")
    venue.stop()
    venue.copy("true")
    venue.empty(*venue.named("sequencer", "archive"))
    for victim in [*venue.objects("backup/0/pieces")[1:-1], *venue.objects("transactions", "legs", "index")]:
        victim.unlink()
    before = contents(venue.dir)
    must_fail(venue, "recover")
    must_fail(venue, "recover", "--confirm", "--take-over")
    require(contents(venue.dir) == before, "a recovery that failed changed something")
    venue.put_back("true", "archive-1")
    judge(venue, brokers, recover(venue, brokers, brokers.highest(), "--take-over"))


SCENARIOS = [
    rehearsed_beside_the_live_venue, taken_over, recovered_while_it_was_paused, folders_under_other_names,
    recovered_again_and_again, copies_from_before_a_recovery, bridged_from_the_tables, bridged_from_the_ledger,
    too_little_is_left, overruled_tail, submit_again_after_a_gap, archives_lost_over_a_hole, tables_lost_for_good,
    recovered_beside_a_venue_without_its_store,
]
