"""A broker's way into a cluster, for asyncio. `keelhaul.blocking` runs the same code without an event loop."""

import json
import secrets
import threading
import time
from collections.abc import AsyncGenerator, Iterable, Sequence
from contextlib import aclosing
from datetime import date
from typing import Any
from urllib.parse import quote, urlencode

from . import answers
from .answers import Account, Asset, Balances, Entry, Statement, Status
from .errors import OutcomeUnknown, Refused
from .gateways import Gateways, Request
from .options import BaseClient
from .stream import AsyncStream
from .transport import AsyncioTransport, Transport


class AsyncClient(BaseClient):
    """Any number of tasks of one event loop may share one."""

    _transport: type[Transport] = AsyncioTransport

    def _open(self, gateways: Sequence[str], key: str, ca: str | None, timeout: float, retry: bool) -> None:
        self._gateways = Gateways(self._transport, gateways, key, ca, timeout, retry)
        self._seen = 0
        self._lock = threading.Lock()

    @property
    def seen(self) -> int:
        """The highest sequence number that this client was acknowledged, or has queried at."""
        return self._seen

    async def stream(self, name: str | None = None, *, next: int | None = None) -> AsyncStream:
        """Opens a stream where it left off, or at number `next`. Without a name it opens a new one.

        Nobody else may write to it meanwhile.
        """
        if name is None:
            name, next = f"tmp.{int(time.time())}.{secrets.token_hex(8)}", 1
        if next is None:
            next = int((await self._read(f"/v1/streams/{quote(name, safe='')}"))["next"])
        return AsyncStream(self._gateways, name, next, self._note)

    async def query(self, accounts: Iterable[int], *, latest: bool = False) -> Balances:
        """Balances that include all that this client has written or queried, which needs no majority.

        With `latest`, they include all that anybody was acknowledged.
        """
        since = {} if latest else {"min_seq": self._seen}
        balances = answers.balances(await self._read("/v1/query", {"accounts": list(accounts), **since}))
        self._note(balances.seq)
        return balances

    async def log(self, first: int = 1) -> AsyncGenerator[Entry, None]:
        """What this broker submitted and what touches its accounts, from `first` to the end of the log."""
        while True:
            page = await self._read(f"/v1/log?from={first:d}")
            for entry in page["entries"]:
                yield answers.entry(entry)
            if int(page["next"]) == first:
                return
            first = int(page["next"])

    async def feed(self, first: int = 1) -> AsyncGenerator[Entry, None]:
        """As `log`, but it goes on with each new entry as it happens, with no gap or repeat whatever gateway fails."""
        async with aclosing(self._gateways.feed(first)) as entries:
            async for entry in entries:
                yield answers.entry(entry)

    async def entry(self, seq: int) -> Entry:
        """The entry with a sequence number."""
        return answers.entry((await self._read(f"/v1/transactions/{seq:d}"))["entry"])

    async def stream_entry(self, stream: str, number: int) -> Entry:
        """The entry with a number in one of this broker's streams, however old it is."""
        return answers.entry(await self._read(f"/v1/streams/{quote(stream, safe='')}/{number:d}"))

    async def statement(
        self, account: int, *, first: int = 1, last: int | None = None, day: date | None = None
    ) -> AsyncGenerator[Statement, None]:
        """The pages of an account's statement: from `first` to `last`, or for one business `day`.

        Each page opens with the balances that the one before closed with.
        """
        if last is None:
            # The end is fixed first, or the statement of a busy account would never reach it.
            last = (await self.query([], latest=True)).seq
        parameters: dict[str, Any] = {"from": first, "to": last, **({"date": day} if day else {})}
        while parameters["from"] is not None:
            page = await self._read(f"/v1/accounts/{account:d}/statement?{urlencode(parameters)}")
            yield answers.statement(page)
            parameters["from"] = page.get("next")

    async def account(self, account: int) -> Account:
        """An account's record, with its authorities and its balances."""
        return answers.account(await self._read(f"/v1/accounts/{account:d}"))

    async def asset(self, asset: int) -> Asset:
        """An asset's terms, mark, supply and rule."""
        return answers.asset(await self._read(f"/v1/assets/{asset:d}"))

    async def assets(self) -> list[Asset]:
        """Every asset, in order."""
        assets: list[Asset] = []
        first = 0
        while first is not None:
            page = await self._read(f"/v1/assets?from={first:d}")
            assets += map(answers.asset, page["assets"])
            first = page.get("next")
        return assets

    async def stage(self, seq: int) -> str:
        """How far a transaction has come: `executed`, `anchored`, `published` or `final`."""
        return str((await self._read(f"/v1/transactions/{seq:d}"))["stage"])

    async def status(self) -> Status:
        """The last sequence number at each stage, and the nodes."""
        return answers.status(await self._read("/v1/status"))

    def close(self) -> None:
        """Closes the connections. A later call opens new ones."""
        self._gateways.close()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    async def _read(self, path: str, body: dict[str, Any] | None = None) -> Any:
        try:
            return await self._gateways.call(Request(path, None if body is None else json.dumps(body).encode()))
        except OutcomeUnknown as failure:
            # A read changes nothing, so there is nothing to be in doubt about.
            raise Refused("unavailable", failure.message) from failure

    def _note(self, seq: int) -> None:
        with self._lock:
            self._seen = max(self._seen, seq)
