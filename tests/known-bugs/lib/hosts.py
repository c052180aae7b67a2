"""A venue on several hosts, whose nodes run by themselves or under `keelhaul machine`, and the operator's steps."""

import json
import os
import random
import shutil
import signal
import socket
import time
from pathlib import Path

import scene
from launcher import call, is_running, require, wait_for

HOSTS = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]


def small_list(hosts=HOSTS, more=""):
    """The shape of deploy/small.txt."""
    roles = ["poster clerk", "resolver poster clerk", "resolver referee"]
    return "".join(
        f"{host} listen={host} gateway sequencer executor*2 archive ledger {own} {more}\n"
        for host, own in zip(hosts, roles)
    )


def free_base_port():
    while True:
        base = random.randrange(10_000, 30_000, 100)
        try:
            for port in range(base - 1, base + 40):
                with socket.socket() as probe:
                    probe.bind(("0.0.0.0", port))
            return base
        except OSError:
            continue


class Hosts(scene.Venue):
    """Each host has its own copy of its file, and its own folder for data, outside the plan's folder."""

    def __init__(self, program, work):
        super().__init__(program, work)
        self.machines, self.base_port, self.store = {}, free_base_port(), work / "store"

    def note(self, text, deed=None):
        if os.environ.get("VERBOSE"):
            print(text[:1500], flush=True)

    def found(self, machines=None, *flags, slot_ms=600, store=None):
        store = store or f"file://{self.store}"
        done = self.try_init(
            machines or small_list(), "--store", store, "--base-port", self.base_port, "--slot-ms", slot_ms, *flags
        )
        require(done.returncode == 0, f"init failed: {done.stderr}")

    def begin_alone(self, machines=None, *flags, **options):
        """Founds the venue. Each node runs by itself, so that single ones can be stopped."""
        self.found(machines, *flags, **options)
        self.run_alone(*self.nodes)
        self.succeed("bootstrap", "--dir", self.dir)
        self.wait_healthy()

    def go_on_from(self, survivor):
        """Step 2 of "When most ledgers' disks are lost"."""
        for name in set(self.named("ledger")) - {survivor}:
            shutil.rmtree(self.folder(name))
            shutil.copytree(self.folder(survivor) / "disk", self.folder(name) / "disk")

    def pay_for(self, seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self.pay()
            time.sleep(0.05)

    def host_of(self, name):
        return self.nodes[name]["address"].rpartition(":")[0]

    def home(self, host):
        (home := self.work / f"host-{host}").mkdir(exist_ok=True)
        return home

    def folder(self, name):
        return self.home(self.host_of(name)) / "data" / name

    def copy_out(self, *hosts):
        self.read_cluster_file()
        for host in hosts or [file.stem for file in (self.dir / "machines").glob("*.toml")]:
            (draft := self.home(host) / "draft").write_bytes((self.dir / "machines" / f"{host}.toml").read_bytes())
            draft.replace(self.home(host) / "machine.toml")

    def boot(self, *hosts):
        for host in hosts:
            self.note(f"boot {host}")
            home = self.home(host)
            with open(home / "log.txt", "a") as log:
                command = [self.program, "machine", "--config", home / "machine.toml", "--data-dir", home / "data"]
                self.machines[host] = self.spawn(command, stdout=log, stderr=log)

    def node_pids(self, host):
        """The processes that this host's `machine` has started, by name."""
        found, pid = {}, self.machines[host].pid
        try:
            for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
                words = Path(f"/proc/{child}/cmdline").read_text().split("\0")
                if "--name" in words:
                    found[words[words.index("--name") + 1]] = int(child)
        except OSError:
            pass
        return found

    def shut(self, *hosts, how=signal.SIGTERM):
        hosts = hosts or list(self.machines)
        pids = [pid for host in hosts for pid in self.node_pids(host).values()]
        for host in hosts:
            self.note(f"{how.name} {host}")
            self.machines[host].send_signal(how)
        for host in hosts:
            self.machines.pop(host).wait()
        wait_for("nodes to end", lambda: not any(map(is_running, pids)))

    def readyz(self, host):
        return call(f"http://{host}:{self.base_port - 1}", "/readyz")

    def run_alone(self, *names, program=None):
        """Runs nodes by themselves, on the folders that `machine` uses, from their files as they are now."""
        for name in names:
            home = self.home(self.host_of(name))
            (home / f"{name}.toml").write_bytes(self.config(name).read_bytes())
            with open(home / "log.txt", "a") as log:
                command = [
                    program or self.program,
                    "node",
                    "--config",
                    home / f"{name}.toml",
                    "--data-dir",
                    self.folder(name),
                ]
                self.pids[name] = self.spawn(command, stdout=log, stderr=log).pid

    def logs(self):
        return "".join(log.read_text(errors="replace") for log in sorted(self.work.glob("host-*/log.txt")))

    def stage(self, stage):
        return int(wait_for(f"a status with `{stage}`", lambda: self.get("/v1/status").get(stage)))

    def wait_settled(self, *stages, seconds=90):
        target = self.stage("sequenced")
        for stage in stages or ("final", "stored", "backed_up"):
            wait_for(f"{stage} to reach {target}", lambda stage=stage: self.stage(stage) >= target, seconds)
        return target

    def bring_folders(self):
        for name in self.named("sequencer", "archive"):
            shutil.move(self.folder(name), self.dir / f"rescued-{name}")

    def hand_out(self, *roles):
        """Step 5 of a recovery."""
        self.copy_out()
        for name in self.named("sequencer", "archive", *roles):
            shutil.move(self.dir / "data" / name, self.folder(name))

    def on(self, *hosts, roles=()):
        return [name for name in self.named(*roles) if self.host_of(name) in hosts]

    def ill(self, *names):
        return {name: said for name in names or self.nodes if (said := self.health(name))[0] != 200}

    def recover(self, *flags):
        done = self.run("recover", "--dir", self.dir, "--json", *flags)
        try:
            return done.returncode, json.loads(done.stdout), done.stderr
        except ValueError:
            return done.returncode, {}, done.stdout + done.stderr

    def lose_disks(self, *roles):
        """Step 1 of a recovery, after the loss of the disks of the sequencers, the archives and these roles."""
        self.kill(
            *[it for it in self.nodes if it not in self.named("ledger", "mirror")],
            *(self.named(*roles) if roles else ()),
        )
        for name in self.named("sequencer", "archive", *roles):
            shutil.rmtree(self.folder(name))

    def start_recovered(self, *roles):
        """Step 5 of a recovery, and the start."""
        self.kill(*list(self.pids), how=signal.SIGTERM)
        self.read_cluster_file()
        for name in self.named("sequencer", "archive", *roles):
            shutil.move(self.dir / "data" / name, self.folder(name))
        self.run_alone(*self.nodes)

    def audit(self, *flags):
        return self.run("audit", "--cluster", self.dir / "cluster.json", *flags)


def main(scenario, kind=Hosts):
    scene.main(scenario, kind)
