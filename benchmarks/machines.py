"""A venue whose nodes are pinned in groups, each of which stands for a machine. They still share memory and a disk."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

from venue import Venue

# The nodes of deploy/small.txt, and the flags with which `keelhaul up` makes them.
SMALL_NODES = (
    "gateway-0 sequencer-0 executor-0 executor-1 archive-0 ledger-0 poster-0 clerk-0",
    "gateway-1 sequencer-1 executor-2 executor-3 archive-1 ledger-1 resolver-0 poster-1 clerk-1",
    "gateway-2 sequencer-2 executor-4 executor-5 archive-2 ledger-2 resolver-1 referee-0",
)
SMALL_FLAGS = ["--gateways", "3", "--executors", "6"]


class Machine(NamedTuple):
    cores: list[int]
    nodes: list[str]


def divide_cores(wanted: list[tuple[int, list[str]]]) -> list[Machine]:
    """Gives each group of nodes so many cores. This process keeps the rest, for the load."""
    free, machines = sorted(os.sched_getaffinity(0)), []
    if sum(count for count, _ in wanted) >= len(free):
        raise SystemExit(f"these machines leave none of the {len(free)} cores for the load")
    for count, nodes in wanted:
        machines.append(Machine([free.pop() for _ in range(count)], nodes))
    os.sched_setaffinity(0, free)
    return machines


def small_cluster(cores_each: int) -> list[Machine]:
    return divide_cores([(cores_each, nodes.split()) for nodes in SMALL_NODES])


@contextmanager
def on(machine: Machine) -> Iterator[None]:
    """What this thread starts meanwhile runs on that machine."""
    own = os.sched_getaffinity(0)
    os.sched_setaffinity(0, machine.cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, own)


class PinnedVenue(Venue):
    """Nodes that no machine names are on the first. With no machines, all share this process's cores."""

    def __init__(self, machines: list[Machine], *arguments: Any) -> None:
        super().__init__(*arguments)
        self.machines = machines or [Machine(sorted(os.sched_getaffinity(0)), [])]

    def home(self, name: str) -> Machine:
        return next((machine for machine in self.machines if name in machine.nodes), self.machines[0])

    def launch(self, *flags: object) -> None:
        with on(self.machines[0]):
            super().launch(*flags)
        for name in self.nodes:
            cores = self.home(name).cores
            if len(cores) == len(self.machines[0].cores):
                move = ["taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores))]
                subprocess.run([*move, str(self.pids[name])], check=True, stdout=subprocess.DEVNULL)
            else:
                # A node counts its cores when it starts.
                self.kill(name)
                self.start(name)
                self.wait_healthy(name)

    def start(self, *names: str) -> None:
        for name in names:
            with on(self.home(name)):
                super().start(name)
