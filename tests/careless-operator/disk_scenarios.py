"""The operator empties, swaps, damages or puts back the nodes' disks."""

import re
import shutil
import time

from brokers import Brokers
from operator_steps import (
    ACCEPT_LOSS,
    begin,
    contents,
    flip_a_bit,
    leader,
    must_fail,
    must_refuse_old_ledgers,
    must_take_nothing,
    recover,
)
from venue import PRUNING, require, wait_for
from verdict import judge


def past_and_present(venue, brokers, settings=()):
    """Leaves the venue stopped, with the copies `old` and `true` of its folders."""
    begin(venue, brokers, settings)
    venue.wait_settled()
    venue.stop()
    venue.copy("old")
    venue.up()
    brokers.trade()
    venue.wait_settled()
    venue.stop()
    venue.copy("true")


def nothing_starts_it(venue, brokers, why, *absent):
    venue.start(*(name for name in venue.nodes if name not in absent))
    must_take_nothing(venue, brokers, why)
    must_fail(venue, "bootstrap")
    must_fail(venue, "resume", "--confirm")
    must_take_nothing(venue, brokers, why)
    venue.stop()


def two_machines_replaced(venue, brokers, chance):
    begin(venue, brokers)
    venue.kill("sequencer-2", "archive-2")
    brokers.trade()
    backed_up = venue.wait_settled("backed_up")
    lost = ["sequencer-0", "sequencer-1", "archive-0", "archive-1"]
    venue.kill(*lost)
    venue.empty(*lost)
    nothing_starts_it(venue, brokers, "two machines are empty and the third lags")
    recover(venue, brokers, backed_up)
    judge(venue, brokers)


def two_sequencers_emptied_while_the_third_is_cut_off(venue, brokers, chance):
    begin(venue, brokers)
    venue.cut([link for name in venue.nodes for link in [(name, "sequencer-0"), ("sequencer-0", name)]])
    brokers.trade(4000)
    venue.kill("sequencer-1", "sequencer-2")
    venue.empty("sequencer-1", "sequencer-2")
    venue.cut([])
    nothing_starts_it(venue, brokers, "two sequencers are empty and the third lags")
    recover(venue, brokers, brokers.highest())
    judge(venue, brokers)


def every_folder_missing(venue, brokers, chance):
    begin(venue, brokers, PRUNING, 6000)
    backed_up = venue.wait_settled()
    venue.stop()
    venue.empty(*venue.nodes)
    require(not venue.try_up(), "up began again from nothing")
    nothing_starts_it(venue, brokers, "every disk is empty")
    must_fail(venue, "recover", "--confirm")
    recover(venue, brokers, backed_up, "--new-ledger")
    judge(venue, brokers)


def only_the_ledger_remembers(venue, brokers, chance):
    """Every disk but the ledger's is empty, and the store is as it was before the first transaction."""
    venue.up()
    venue.stop()
    venue.copy("old")
    begin(venue, brokers)
    venue.wait_settled()
    venue.stop()
    venue.copy("true")
    venue.put_back("old", "store")
    venue.empty(*venue.named("sequencer", "archive"))
    nothing_starts_it(venue, brokers, "the ledger holds history")
    venue.put_back("true", "store", *venue.nodes)
    venue.up()
    judge(venue, brokers)


def all_disks_put_back(venue, brokers, chance):
    past_and_present(venue, brokers)
    venue.put_back("old", *venue.nodes)
    require(not venue.try_up(), "up started disks that are older than the store")
    nothing_starts_it(venue, brokers, "the disks are older than the store")
    venue.store.rename(venue.work / "away")
    nothing_starts_it(venue, brokers, "the disks are old and the store is away")
    (venue.work / "away").rename(venue.store)
    must_refuse_old_ledgers(venue)
    recover(venue, brokers, brokers.highest(), ACCEPT_LOSS)
    judge(venue, brokers)


def sequencers_put_back(venue, brokers, chance):
    past_and_present(venue, brokers)
    venue.put_back("old", "store", *venue.named("sequencer"))
    nothing_starts_it(venue, brokers, "the archives hold more than the sequencers and the store")
    venue.put_back("true", "store")
    venue.put_back("old", "archive-0", "archive-1")
    nothing_starts_it(venue, brokers, "the store holds more", "sequencer-2", "archive-2")
    venue.put_back("true", "sequencer-2")
    venue.up()
    judge(venue, brokers)


def disks_and_store_put_back(venue, brokers, chance):
    past_and_present(venue, brokers)
    venue.put_back("old", "store", *venue.named("sequencer", "archive"))
    venue.start()
    must_take_nothing(venue, brokers, "the ledger holds more")
    venue.stop()
    judge(venue, brokers, recover(venue, brokers, brokers.highest()))


def ledger_returns_to_a_fork(venue, brokers, chance):
    """With all put back and the ledger down, it serves only on an operator's word. Once that returns, all must stop."""
    past_and_present(venue, brokers)
    venue.put_back("old", "store", *venue.named("sequencer", "archive"))
    venue.start(*(name for name in venue.nodes if name not in venue.named("ledger")))
    time.sleep(6)
    must_take_nothing(venue, brokers, "it could not be compared with the ledger")
    for name in venue.named("gateway"):
        venue.kill(name)
        venue.edit_config(name, lambda text: text.replace("[settings]", "[settings]\nstart_unchecked = true"))
        venue.start(name)
    misled = Brokers(venue)
    misled.trade(6000)
    venue.start()
    wait_for("the fork to be noticed", lambda: misled.probe(1) == 0, 30)
    must_take_nothing(venue, misled, "it contradicts the ledger")
    venue.stop()
    must_fail(venue, "recover", "--confirm", "--take-over")
    venue.put_back("true", "store", "sequencer-1", "sequencer-2", "archive-1", "archive-2")
    venue.start()
    brokers.probe()
    venue.stop()
    venue.empty("sequencer-0", "archive-0")
    venue.start()
    judge(venue, brokers)


def all_but_the_sequencers_put_back(venue, brokers, chance):
    past_and_present(venue, brokers)
    venue.put_back("old", "store", *venue.named("archive", "ledger", "referee"))
    venue.up()
    judge(venue, brokers)


def archives_put_back_or_emptied_under_load(venue, brokers, chance):
    past_and_present(venue, brokers, PRUNING)
    venue.up()
    brokers.start()
    for mistake in [venue.empty, lambda *names: venue.put_back("old", *names)] * 2:
        brokers.wait_for_more(4000)
        victims = [*venue.named("archive", "resolver", "executor"), chance.choice(venue.named("sequencer"))]
        venue.kill(*victims)
        mistake(*victims)
        venue.start()
        venue.wait_healthy()
    judge(venue, brokers)


def folders_swapped(venue, brokers, chance):
    past_and_present(venue, brokers)
    for source, target in [("sequencer-0", "sequencer-1"), ("ledger-0", "sequencer-2"), ("archive-0", "archive-1")]:
        venue.empty(target)
        shutil.copytree(venue.data(source), venue.data(target))
    venue.start()
    must_take_nothing(venue, brokers, "two sequencers have other nodes' folders")
    venue.stop()
    venue.put_back("true", "sequencer-1", "sequencer-2", "archive-1")
    venue.up()
    judge(venue, brokers)


def files_damaged(venue, brokers, chance):
    begin(venue, brokers, PRUNING, 6000)
    brokers.start()
    for _ in range(10):
        victims = [chance.choice(venue.named(role)) for role in ("sequencer", "archive", "ledger", "referee")]
        venue.kill(*victims)
        for name in victims:
            files = sorted(path for path in (venue.data(name) / "disk").rglob("*") if path.is_file())
            if files:
                file, other, harm = chance.choice(files), chance.choice(files), chance.randrange(4)
                venue.note(f"harm {harm} to {file}", "damaged file")
                if harm == 0:
                    flip_a_bit(file, chance)
                elif harm == 1:
                    file.unlink()
                else:
                    file.write_bytes(other.read_bytes() if harm == 2 else file.read_bytes()[: file.stat().st_size // 2])
        venue.start()
        brokers.probe(3)
        # The runbook: if a node will not start while the others of its role are healthy, empty its folder.
        venue.empty(*(name for name in victims if not venue.is_up(name)))
        venue.start()
        venue.wait_healthy()
    judge(venue, brokers)


def middle_of_a_log_deleted(venue, brokers, chance):
    """One sequencer loses a file that began a term, with other files before and after it."""
    begin(venue, brokers)
    brokers.start()
    for _ in range(3):
        venue.kill(leader(venue))
        brokers.wait_for_more(500)
        venue.start()
        venue.wait_healthy()
    venue.kill("sequencer-1")
    victim = sorted((venue.data("sequencer-1") / "disk").glob("log-*"))[1:-1][0]
    venue.note(f"delete {victim}", "damaged file")
    victim.unlink()
    venue.start()
    judge(venue, brokers)


def config_cut_short(venue, brokers, chance):
    """A node's file is copied only in part, or a resolver's has another key. If it joins, it is left on its own."""
    begin(venue, brokers)
    brokers.start()

    def cut_short(share):
        return lambda text: "".join(text.splitlines(True)[: max(1, int(text.count("\n") * share))])

    def change_a_key(text):
        keys = text.partition("[key_hashes]")[2]
        return text.replace(keys, re.sub(r"[0-9a-f]{8}(?=\")", "00000000", keys)) if keys else text

    mistakes = [("resolver", cut_short(share)) for share in (0.2, 0.4, 0.6, 0.99)] + [("resolver", change_a_key)]
    mistakes += [(role, cut_short(chance.uniform(0.3, 1))) for role in ("gateway", "sequencer", "archive", "executor")]
    for role, mistake in mistakes:
        name, peer, *_ = venue.named(role)
        whole = venue.config(name).read_text()
        venue.note(f"spoil the file of {name}", "wrong file")
        venue.edit_config(name, mistake)
        time.sleep(1.5)  # A running node reads it too.
        venue.kill(name)
        venue.start()
        time.sleep(3)
        if venue.health(name)[0] == 200:
            venue.kill(peer)
        brokers.wait_for_more(1000)
        venue.kill(name)
        venue.edit_config(name, lambda _, whole=whole: whole)
        venue.start()
        venue.wait_healthy()
    judge(venue, brokers)


def replaced_machine_returns(venue, brokers, chance):
    """A sequencer's successor takes its address. The old machine boots on another, and the network parts them."""
    begin(venue, brokers)
    brokers.start(senders=12)
    for turn in range(3):
        twin = chance.choice([name for name in venue.named("sequencer") if name != leader(venue)])
        old = venue.work / f"old-machine-{turn}"
        old.mkdir()
        venue.kill(twin)
        shutil.move(venue.data(twin), old / "data")
        venue.start()
        venue.wait_healthy()
        # One side has the old machine and the leader, if that is not the new machine, and the other has the rest.
        peers = sorted(set(venue.named("sequencer")) - {twin}, key=leader(venue).__ne__)
        east = [peers[0], "gateway-0", "resolver-0"]
        west = [name for name in venue.nodes if name not in east]
        cuts = ", ".join(f'{{ from = "{twin}", to = "{name}" }}' for name in west if name != twin)
        text = venue.config(twin).read_text().split("\n[faults]")[0]
        (old / "node.toml").touch(0o600)
        (old / "node.toml").write_text(f'listen = "127.0.0.2"\n{text}\n[faults]\ncuts = [{cuts}]\n')
        venue.note(f"the old machine of {twin} boots", "second life")
        machine = venue.spawn([venue.program, "node", "--config", old / "node.toml", "--data-dir", old / "data"])
        time.sleep(4)
        brokers.wait_for_more(500)
        # Each node drops only what it sends, so the others go on sending to whichever life has dialled them.
        links = [link for a in east for b in west if b != twin for link in [(a, b), (b, a)]]
        venue.cut(links + [(twin, name) for name in east])
        time.sleep(2)
        brokers.probe(5)
        machine.kill()
        venue.cut([])
        brokers.wait_for_more(500)
        venue.wait_healthy()
    judge(venue, brokers)


def resumed_without_one(venue, brokers, chance):
    begin(venue, brokers)
    must_fail(venue, "bootstrap")
    brokers.start()
    brokers.wait_for_more()
    venue.stop()
    brokers.stop()
    gone = ["sequencer-0", "archive-0", "ledger-0"]
    venue.empty(*gone)
    venue.start(*(name for name in venue.nodes if name not in [*gone, "sequencer-1"]))
    must_take_nothing(venue, brokers, "one sequencer is alone")
    must_fail(venue, "resume", "--confirm")
    venue.start("sequencer-1")
    must_take_nothing(venue, brokers, "a sequencer has not answered")
    require(venue.operate("resume").returncode == 0, "resume objects to a majority of whole disks")
    must_take_nothing(venue, brokers, "resume was not confirmed")
    require(venue.operate("resume", "--confirm").returncode == 0, "resume --confirm failed")
    brokers.trade()
    venue.wait_settled()
    venue.start()
    judge(venue, brokers)


def bootstrapped_once(venue, brokers, chance):
    """A venue that `init` made, whose folders have their default names."""
    machines = venue.work / "machines.txt"
    machines.write_text("127.0.0.1 gateway*2 sequencer*3 resolver executor*2 archive*3 poster ledger*3 referee\n")
    init = ["init", machines, "--base-port", venue.port, "--slot-ms", 600]
    must_fail(venue, *init)
    require(venue.operate(*init, "--store", f"file://{venue.store}").returncode == 0, "init failed")
    stranger = venue.run(*init, "--dir", venue.work / "stranger", "--store", f"file://{venue.store}")
    require(stranger.returncode != 0, "a second venue was given the first one's store")
    venue.read_cluster_file()
    for name, node in venue.nodes.items():
        node["command"] = [venue.program, "node", "--config", venue.config(name)]
        node["data_dir"] = venue.dir / "config" / f"{name}.data"
    venue.start()
    must_take_nothing(venue, brokers, "it was never bootstrapped")
    must_fail(venue, "resume", "--confirm")
    require(venue.operate("bootstrap").returncode == 0, "bootstrap failed")
    brokers.set_up()
    brokers.trade()
    must_fail(venue, "bootstrap")
    venue.store.rename(venue.work / "away")
    venue.store.mkdir(exist_ok=True)
    for command in (init, [*init, "--store", f"file://{venue.store}"], ["rotate"], ["bootstrap"]):
        venue.operate(*command)
        require(not contents(venue.store), f"{command} claimed the empty mount point")
    shutil.rmtree(venue.store)
    (venue.work / "away").rename(venue.store)
    judge(venue, brokers)


SCENARIOS = [
    two_machines_replaced, two_sequencers_emptied_while_the_third_is_cut_off, every_folder_missing,
    only_the_ledger_remembers, all_disks_put_back, sequencers_put_back, disks_and_store_put_back,
    all_but_the_sequencers_put_back, archives_put_back_or_emptied_under_load, folders_swapped, files_damaged,
    middle_of_a_log_deleted, ledger_returns_to_a_fork, resumed_without_one, bootstrapped_once, config_cut_short,
    replaced_machine_returns,
]
