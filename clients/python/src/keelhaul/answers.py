"""What calls return. Numbers that the API gives as strings are integers here."""

from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class Result:
    """A transaction's place in the sequence, and what came of it. It is durable, and final."""

    seq: int
    status: str
    amount: int

    @property
    def ok(self) -> bool:
        """Whether it took effect. Any other status, such as `insufficient_funds`, changed nothing."""
        return self.status == "ok"


@dataclass(frozen=True)
class Entry(Result):
    """A transaction in the log, as the API writes it, with its result."""

    tx: dict[str, Any]


@dataclass(frozen=True)
class Balances:
    """Some accounts after exactly `seq` transactions. `balances[account, asset]` is one amount."""

    seq: int
    accounts: dict[int, dict[int, int]]

    def __getitem__(self, place: tuple[int, int]) -> int:
        account, asset = place
        return self.accounts[account].get(asset, 0)


@dataclass(frozen=True)
class Node:
    """One node of the cluster."""

    name: str
    role: str
    up: bool
    ready: bool
    leader: bool
    metrics: dict[str, float]


@dataclass(frozen=True)
class Status:
    """The last sequence number at each stage, and the nodes."""

    sequenced: int
    executed: int
    anchored: int
    published: int
    final: int
    backlog_bytes: int
    nodes: list[Node]


def result(body: dict[str, Any]) -> Result:
    return Result(int(body["seq"]), body["status"], int(body["amount"]))


def entry(body: dict[str, Any]) -> Entry:
    return Entry(int(body["seq"]), body["status"], int(body["amount"]), body["tx"])


def balances(body: dict[str, Any]) -> Balances:
    accounts = {
        held["account"]: {int(asset): int(amount) for asset, amount in held["balances"].items()}
        for held in body["accounts"]
    }
    return Balances(int(body["seq"]), accounts)


def status(body: dict[str, Any]) -> Status:
    names = ("sequenced", "executed", "anchored", "published", "final", "backlog_bytes")
    nodes = [
        Node(node["name"], node["role"], node["up"], node["ready"], node["leader"], node["metrics"])
        for node in body["nodes"]
    ]
    return Status(**{name: int(body[name]) for name in names}, nodes=nodes)
