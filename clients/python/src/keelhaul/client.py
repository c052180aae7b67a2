"""A broker's way into a cluster."""

import json
import os
import secrets
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote

from . import answers
from .answers import Balances, Entry, Status
from .errors import OutcomeUnknown, Refused
from .gateways import Gateways, Request
from .stream import Stream

PATIENCE_SECONDS = 10.0


class Client:
    """Any number of threads may share one.

    `ca` is the certificate, in PEM, of the authority to trust for `https` URLs. A call makes no new attempt
    after `patience` seconds. With `retry_refusals` off, `overloaded` and `settlement_backlog` are raised at
    once instead of being waited out.
    """

    def __init__(
        self,
        gateways: Sequence[str],
        key: str,
        *,
        ca: str | None = None,
        patience: float = PATIENCE_SECONDS,
        retry_refusals: bool = True,
    ) -> None:
        self._gateways = Gateways(gateways, key, ca, patience, retry_refusals)
        self._seen = 0
        self._lock = threading.Lock()

    @classmethod
    def from_cluster_file(
        cls,
        path: str | os.PathLike[str] = ".keelhaul/cluster.json",
        *,
        broker: int = 0,
        patience: float = PATIENCE_SECONDS,
        retry_refusals: bool = True,
    ) -> "Client":
        """A client with a broker's key from `cluster.json`. Broker 0 is the venue."""
        cluster = json.loads(Path(path).read_bytes())
        key = cluster.get("keys", {}).get(str(broker))
        if key is None:
            raise ValueError(f"{path} has no key of broker {broker}")
        return cls(
            cluster["gateways"], key, ca=cluster.get("ca"), patience=patience, retry_refusals=retry_refusals
        )

    @property
    def seen(self) -> int:
        """The highest sequence number that this client was acknowledged, or has queried at."""
        return self._seen

    def stream(self, name: str | None = None, *, next: int | None = None) -> Stream:
        """Opens a stream where it left off, or at number `next`. Without a name it opens a new one.

        Nobody else may write to it meanwhile.
        """
        if name is None:
            name, next = f"tmp.{int(time.time())}.{secrets.token_hex(8)}", 1
        if next is None:
            next = int(self._read(f"/v1/streams/{quote(name, safe='')}")["next"])
        return Stream(self._gateways, name, next, self._note)

    def query(self, accounts: Iterable[int], *, latest: bool = False) -> Balances:
        """Balances that include all that this client has written or queried, which needs no majority.

        With `latest`, they include all that anybody was acknowledged.
        """
        since = {} if latest else {"min_seq": self._seen}
        balances = answers.balances(self._read("/v1/query", {"accounts": list(accounts), **since}))
        self._note(balances.seq)
        return balances

    def log(self, first: int = 1) -> Iterator[Entry]:
        """What this broker submitted and what names its accounts, from `first` to the end of the log."""
        while True:
            page = self._read(f"/v1/log?from={first:d}")
            yield from map(answers.entry, page["entries"])
            if int(page["next"]) == first:
                return
            first = int(page["next"])

    def stage(self, seq: int) -> str:
        """How far a transaction has come: `executed`, `anchored`, `published` or `final`."""
        return str(self._read(f"/v1/transactions/{seq:d}")["stage"])

    def status(self) -> Status:
        """The last sequence number at each stage, and the nodes."""
        return answers.status(self._read("/v1/status"))

    def close(self) -> None:
        """Closes the connections. A later call opens new ones."""
        self._gateways.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _read(self, path: str, body: dict[str, Any] | None = None) -> Any:
        try:
            return self._gateways.call(Request(path, None if body is None else json.dumps(body).encode()))
        except OutcomeUnknown as failure:
            # A read changes nothing, so there is nothing to be in doubt about.
            raise Refused("unavailable", failure.message) from failure

    def _note(self, seq: int) -> None:
        with self._lock:
            self._seen = max(self._seen, seq)
