"""Hosts in network namespaces of their own, which can be cut off from each other and from the store. Needs `nft`."""

import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import hosts
from launcher import call, code_of, new_id
from scene import CASH, transfer

NET = "10.213.0."
EAST, WEST, FAR, FAR2, FAR3 = (NET + str(n) for n in range(11, 16))


def sh(command, **options):
    subprocess.run(command, shell=True, check=True, text=True, **options)


class Sites(hosts.Hosts):
    """The script itself runs in the hub, from which it reaches every host."""

    def __init__(self, program, work):
        super().__init__(program, work)
        self.spaces, self.operator_host, self.real_store = {}, None, work / "real-store"
        self.real_store.mkdir()
        (work / "view").mkdir()
        (work / "view" / "link").symlink_to(self.real_store)
        self.store = work / "view" / "link" / "store"
        sh(f"ip link set lo up && ip link add br0 type bridge && ip addr add {NET}1/24 dev br0 && ip link set br0 up")

    def space(self, host):
        if host not in self.spaces:
            n = host.rpartition(".")[2]
            name = self.spaces[host] = f"keelhaul-{os.getpid()}-{n}"
            sh(
                f"ip netns add {name} && ip link add v{n} type veth peer name eth0 netns {name}"
                f" && ip link set v{n} master br0 up && ip -n {name} addr add {host}/24 dev eth0"
                f" && ip -n {name} link set eth0 up && ip -n {name} link set lo up"
            )
            (self.home(host) / "view").mkdir(exist_ok=True)
            self.link_store(host, self.real_store)
        return self.spaces[host]

    def link_store(self, host, target):
        """None cuts the host off from the store."""
        (draft := self.home(host) / "view" / "draft").symlink_to(target or "link")
        draft.replace(self.home(host) / "view" / "link")

    def inside(self, host):
        mount = f'mount --bind {self.home(host)}/view {self.work}/view && exec "$@"'
        return ["nsenter", f"--net=/run/netns/{self.space(host)}", "unshare", "--mount", "sh", "-c", mount, "-"]

    def spawn(self, command, name=None, **options):
        host = Path(command[command.index("--config") + 1]).parent.name.removeprefix("host-")
        return super().spawn(self.inside(host) + command, name, **options)

    def run(self, *arguments):
        if not self.operator_host:
            return super().run(*arguments)
        words = [str(it) for it in arguments]
        done = subprocess.run(
            [*self.inside(self.operator_host), self.program, *words], capture_output=True, text=True, timeout=300
        )
        self.note(f"$ keelhaul {' '.join(words)} -> {done.returncode}\n{done.stdout[:4000]}{done.stderr[:2000]}")
        return done

    def partition(self, *sides):
        """Without sides it heals."""
        for host in [it for side in sides for it in side]:
            self.space(host)
        for host, space in self.spaces.items():
            others = (
                [it for side in sides if host not in side for it in side] if any(host in it for it in sides) else []
            )
            drop = f"ip saddr {{ {', '.join(others)} }} drop"
            rule = f"table ip t {{ chain i {{ type filter hook input priority 0; {drop}; }}; }}"
            sh(f"ip netns exec {space} nft -f -", input="flush ruleset\n" + (rule + "\n" if others else ""))

    def stop(self):
        for host in list(self.machines):
            self.shut(host, how=signal.SIGKILL)
        super().stop()
        for space in self.spaces.values():
            sh(f"ip netns delete {space}")


class Brokers:
    """Threads that send transfers, with ids and on streams, each to one gateway, and note all that they hear."""

    def __init__(self, venue, period=0.03):
        self.venue, self.period, self.record, self.threads, self.round = venue, period, [], [], 0

    def start(self, urls=None):
        self.is_on, self.round = True, self.round + 1
        for place, url in enumerate(urls or self.venue.gateways):
            for broker in (1, 2):
                stream = f"s{self.round}-{place}" if broker == 2 else None
                thread = threading.Thread(
                    target=self.work, args=(url, broker, self.venue.keys[str(broker)], stream), daemon=True
                )
                thread.start()
                self.threads.append(thread)

    def stop(self):
        self.is_on = False
        [it.join() for it in self.threads]
        self.threads = []

    def work(self, url, broker, key, stream):
        first, body, end = 1, None, time.monotonic() + 600
        while self.is_on and time.monotonic() < end:
            if not body:
                amount = lambda: random.choice([random.randrange(1, 10**9)] * 5 + [5 * 10**15])  # noqa: E731
                txs = [
                    transfer(10 * broker + (n := random.randrange(2)), random.choice([11 - n, 21 - n]), CASH, amount())
                    for _ in range(random.randint(1, 20))
                ]
                body = {"txs": txs, **({"stream": stream, "first": first} if stream else {"id": new_id()})}
            sent = time.monotonic()
            answer = call(url, "/v1/transactions", key, body, trust=self.venue.trust, timeout=6)
            self.record.append(
                {
                    "url": url,
                    "broker": broker,
                    "body": body,
                    "sent": sent,
                    "at": time.monotonic(),
                    "code": code_of(answer),
                    "answer": answer[1],
                    "round": self.round,
                }
            )
            if answer[0] == 200 or not stream:
                first, body = first + len(body["txs"]), None
            time.sleep(self.period if answer[0] == 200 else 0.3)

    def acks(self):
        return [it for it in self.record if it["code"] == "ok"]


def main(scenario):
    """Runs the script again in the hub's namespace, and the scenario there."""
    if os.environ.get("KEELHAUL_HUB"):
        hosts.main(scenario, Sites)
    hub = f"keelhaul-{os.getpid()}-hub"
    sh(f"ip netns add {hub}")
    try:
        command = ["nsenter", f"--net=/run/netns/{hub}", sys.executable, *sys.argv]
        status = subprocess.run(command, env=os.environ | {"KEELHAUL_HUB": hub}).returncode
    finally:
        sh(f"ip netns delete {hub}")
    sys.exit(status)
