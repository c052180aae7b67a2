"""Losses of power, which take whatever was not synced, and disks that hang. These mount images, and need root."""

import contextlib
import fcntl
import json
import os
import shutil
import struct
import subprocess
import time
from functools import partial

from fault_scenarios import says_it_leads
from operator_steps import begin, leader, recover
from venue import PRUNING, require, wait_for
from verdict import judge

FREEZE, THAW, SHUT_DOWN, WITHOUT_FLUSHING = 0xC0045877, 0xC0045878, 0x8004587D, 2
LOOP_DEVICES = 7


class Disk:
    """Puts a folder on a file system of its own, which writes as little as it can unasked."""

    def __init__(self, folder, work):
        self.folder, self.image = folder, work / f"{folder.name}.image"
        with open(self.image, "wb") as image:
            image.truncate(4 << 30)
        subprocess.run(["mkfs.ext4", "-q", "-J", "size=16", "-d", folder, self.image], check=True)
        shutil.rmtree(folder)
        folder.mkdir()
        self.mount()

    def mount(self):
        options = "loop,commit=300,noauto_da_alloc,noinit_itable"
        subprocess.run(["mount", "-o", options, self.image, self.folder], check=True)

    def unmount(self):
        # It can stay busy for a moment after its nodes were killed.
        wait_for("a disk to be free", lambda: subprocess.run(["umount", self.folder]).returncode == 0, 5)

    def cut_power(self):
        self.control(SHUT_DOWN, WITHOUT_FLUSHING)

    def control(self, request, argument=0):
        folder = os.open(self.folder, os.O_RDONLY)
        try:
            require(os.major(os.fstat(folder).st_dev) == LOOP_DEVICES and self.folder.is_mount(), "no image is mounted")
            fcntl.ioctl(folder, request, struct.pack("I", argument))
        finally:
            os.close(folder)


def on_disks(venue, brokers):
    begin(venue, brokers, PRUNING)
    return moved_to_disks(venue, "sequencer", "archive", "ledger")


@contextlib.contextmanager
def moved_to_disks(venue, *roles):
    venue.stop()
    folders = {name: venue.data(name) for name in venue.named(*roles)}
    disks = {}
    try:
        for name, folder in {**folders, "store": venue.store}.items():
            disks[name] = Disk(folder, venue.work)
        venue.up()
        yield disks
    finally:
        venue.stop()
        for disk in disks.values():
            disk.unmount()


def lose_power(venue, disks, names):
    venue.kill(*(name for name in names if name in venue.nodes))
    venue.note(f"{names} lose what they had not synced", "loss of power")
    for step in (Disk.cut_power, Disk.unmount, Disk.mount):
        for name in disks.keys() & names:
            step(disks[name])


def power_lost(venue, brokers, chance):
    """Some nodes, a role or everything loses power, often again as it starts. Or a disk dies under its node."""
    with on_disks(venue, brokers) as disks:
        brokers.start(senders=12)
        for kind in chance.sample(["all", "sequencer", "archive", "ledger", "some", "disk"] * 3 + ["all"] * 3, 21):
            brokers.wait_for_more(chance.randrange(100, 3000))
            names = [leader(venue), chance.choice(venue.named("archive")), chance.choice(venue.named("ledger"))]
            if kind == "disk":
                names = [chance.choice(names)]
                disks[names[0]].cut_power()
                brokers.wait_for_more(2000)
                venue.kill(*names)
                disks[names[0]].unmount()
                disks[names[0]].mount()
            elif kind != "some":
                names = [*venue.nodes, "store"] if kind == "all" else venue.named(kind)
            for _ in range(chance.choice([1, 1, 3])):
                lose_power(venue, disks, names)
                venue.start()
                time.sleep(chance.uniform(0, 0.6))
            venue.wait_healthy()
        judge(venue, brokers)


def power_lost_and_then_the_disks(venue, brokers, chance):
    """What was `backed_up` must be on the store's disk, and what `recover` has made on the nodes'."""
    with on_disks(venue, brokers) as disks:
        everything = [*venue.nodes, "store"]
        for _ in range(3):
            brokers.start(senders=12)
            brokers.wait_for_more(chance.randrange(2000, 6000))
            backed_up = venue.stage("backed_up")
            lose_power(venue, disks, everything)
            brokers.stop()
            venue.stop()
            for name in venue.named("sequencer", "archive"):
                subprocess.run(["find", venue.data(name), "-mindepth", "1", "-delete"], check=True)
            require(not recover(venue, brokers, backed_up), "the store lacked some of what is on the ledger")
            lose_power(venue, disks, everything)
            venue.stop()
            venue.up()
        judge(venue, brokers)


def power_lost_after_commands(venue, brokers, chance):
    """All that `up`, `rotate` and `recover` have written must be there, if the power fails the moment they are done."""
    venue.dir.mkdir()
    disk = Disk(venue.dir, venue.work)

    def lose_all_power():
        venue.stop()
        require(not venue.panics(), f"a node panicked: {venue.panics()}")
        lose_power(venue, {"all": disk}, ["all"])

    try:
        venue.up(PRUNING)
        lose_all_power()
        venue.start()
        brokers.set_up()
        brokers.start()
        for _ in range(3):
            brokers.wait_for_more()
            require(venue.operate("rotate").returncode == 0, "rotate failed")
            lose_all_power()
            venue.start()
            venue.wait_healthy()
        # The floor covers all that came before the losses of power. The brokers go on, so there is a tail beyond it.
        backed_up = venue.wait_settled("backed_up")
        brokers.stop()
        backed_up = max(backed_up, venue.stage("backed_up"))
        venue.stop()
        venue.empty(*chance.sample(venue.named("sequencer"), 2))
        done = venue.operate("recover", "--confirm", "--json")
        require(done.returncode == 0, f"recover --confirm failed: {done.stdout[-300:]}{done.stderr}")
        kept = int(json.loads(done.stdout)["kept_through"])
        require(kept >= backed_up, f"recover kept {kept} transactions, though {backed_up} were backed up")
        brokers.accept_loss(kept)
        lose_all_power()
        venue.up()
        require(venue.stage("sequenced") == kept, f"recover said {kept}, and the venue has {venue.stage('sequenced')}")
        judge(venue, brokers)
    finally:
        venue.stop()
        disk.unmount()


def disks_hang(venue, brokers, chance):
    """Every write to one disk waits. The venue must serve on, and settle if it has a store."""

    def victims():
        for role in ("sequencer", "ledger"):
            for leads in (True, False):
                yield wait_for(role, partial(one_that, role, leads))
        yield from (chance.choice(venue.named("archive")), "store")

    def one_that(role, leads):
        return next((name for name in venue.named(role) if says_it_leads(venue, name) == leads), None)

    with on_disks(venue, brokers) as disks:
        brokers.start()
        healthy = []
        for name in victims():
            venue.note(f"the disk of {name} hangs", "hanging disk")
            disks[name].control(FREEZE)
            try:
                time.sleep(6)
                brokers.wait_for_more(500)
                if name != "store":
                    status, health = venue.health(name)
                    healthy += [health] * (status == 200)
                    venue.wait_settled()
            finally:
                disks[name].control(THAW)
            venue.wait_healthy()
        judge(venue, brokers)
        require(not healthy, f"nodes are healthy, though their disks have hung for 6 s: {healthy}")


SCENARIOS = [power_lost, power_lost_and_then_the_disks, power_lost_after_commands, disks_hang]
