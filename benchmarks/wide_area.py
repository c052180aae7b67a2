"""Sites on one machine: a network namespace for each, joined by links that delay every packet. It needs root.

TCP sees the distance, so windows and handshakes cost what they would. It needs no netem, which some kernels lack.
"""

import collections
import contextlib
import fcntl
import multiprocessing
import os
import select
import socket
import struct
import subprocess
import time
from collections.abc import Iterator, MutableSequence, Sequence
from dataclasses import dataclass

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
# A packet costs this program some microseconds, so it could not carry a burst in small ones.
MTU = 9000


@dataclass
class Network:
    hosts: list[str]
    # Each site's namespace lives as long as one of these.
    holders: list[subprocess.Popen[bytes]]
    # While a site's is set, every packet to or from it is lost.
    is_cut: MutableSequence[bool]

    def within(self, site: int) -> list[str]:
        """What to put before a command, to run it in a site."""
        return ["nsenter", "--net", "--target", str(self.holders[site].pid)]


def forward(network: Network, site: int, devices: list[int], round_trips_ms: Sequence[float]) -> None:
    """Carries all that one site sends."""
    sites = {socket.inet_aton(host): place for place, host in enumerate(network.hosts)}
    queues: list[collections.deque[tuple[float, bytes]]] = [collections.deque() for _ in devices]
    while True:
        due = min((queue[0][0] for queue in queues if queue), default=time.monotonic() + 1)
        if select.select([devices[site]], [], [], max(due - time.monotonic(), 0))[0]:
            with contextlib.suppress(BlockingIOError):
                for _ in range(64):
                    packet = os.read(devices[site], MTU)
                    if (to := sites.get(packet[16:20])) is not None:
                        queues[to].append((time.monotonic() + round_trips_ms[to] / 2000, packet))
        for to, queue in enumerate(queues):
            is_open = not network.is_cut[site] and not network.is_cut[to]
            while queue and queue[0][0] <= time.monotonic():
                packet = queue.popleft()[1]
                if is_open:
                    os.write(devices[to], packet)


@contextlib.contextmanager
def wide_area(round_trips_ms: Sequence[Sequence[float]]) -> Iterator[Network]:
    """A site for each row of a table of round trips."""
    count, processes = len(round_trips_ms), multiprocessing.get_context("fork")
    network = Network([f"10.213.0.{site + 1}" for site in range(count)], [], processes.RawArray("b", count))
    with contextlib.ExitStack() as stack:
        devices = []
        for site, host in enumerate(network.hosts):
            hold = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
            holder = stack.enter_context(subprocess.Popen(hold, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            assert holder.stdout
            holder.stdout.readline()
            network.holders.append(holder)
            name = f"site{holder.pid}"
            devices.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
            stack.callback(os.close, devices[-1])
            fcntl.ioctl(devices[-1], TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_NO_PI))
            subprocess.run(["ip", "link", "set", name, "netns", str(holder.pid)], check=True)
            steps = f"link set lo up\naddr add {host}/24 dev {name}\nlink set {name} mtu {MTU} txqueuelen 20000 up\n"
            subprocess.run([*network.within(site), "ip", "-batch", "-"], input=steps.encode(), check=True)
        for site, row in enumerate(round_trips_ms):
            link = processes.Process(target=forward, args=(network, site, devices, row), daemon=True)
            link.start()
            stack.callback(link.kill)
        yield network
