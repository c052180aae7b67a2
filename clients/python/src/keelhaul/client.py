"""A broker's way into a cluster, for asyncio. `keelhaul.blocking` runs it on a thread of its own."""

import time
from collections.abc import AsyncGenerator, Iterable, Sequence
from contextlib import aclosing
from datetime import date
from typing import Any
from urllib.parse import quote, urlencode
from uuid import UUID

from . import answers, ids, moments, open_items
from .answers import Account, Asset, Balances, Entry, Result, Statement, Status
from .errors import OutcomeUnknown, Refused
from .gateways import Gateways, Request, segment
from .open_items import Instruction, Order, Reservation
from .options import BaseClient
from .stream import AsyncStream
from .tx import Transaction
from .values import encode


class AsyncClient(BaseClient):
    """Any number of tasks may share one."""

    def _open(self, gateways: Sequence[str], key: str, ca: str | None, timeout: float, retry: bool) -> None:
        self._gateways = Gateways(gateways, key, ca, timeout, retry)

    @property
    def seen(self) -> int:
        """The highest sequence number that this client was acknowledged, or has queried at."""
        return self._gateways.seen

    @property
    def generation(self) -> str | None:
        """The name of the generation that last answered. Save it with any sequence number that you save."""
        return self._gateways.generation

    async def submit(
        self, txs: Iterable[Transaction], *, id: str | UUID | None = None, legs: bool = False
    ) -> list[Result]:
        """Sequences up to 8,000 transactions in their order, once, and returns their results.

        With `legs`, each result also says what moved. To survive a crash or a cancellation, make the `id` with
        `new_id`, save it first, and afterwards call `resend`.

        It raises `Refused`, `OutcomeUnknown`, or, if the venue would take the request only in pieces, `PartlyApplied`.
        """
        return await ids.submit(self._gateways, str(id or ids.new_id()), list(txs), legs, was_sent=False)

    async def resend(self, id: str | UUID, txs: Iterable[Transaction], *, legs: bool = False) -> list[Result]:
        """As `submit`, for a request that may have been sent before. It is applied only once.

        It raises `Refused` only if no earlier copy can have been applied either.
        """
        return await ids.resend(self._gateways, str(id), list(txs), legs)

    async def dry_run(self, txs: Iterable[Transaction]) -> list[Result]:
        """The results that these transactions would have had just now, each with a `seq` of 0. Nothing is sequenced."""
        return answers.results(await self._read("/v1/transactions", {"txs": list(txs), "dry_run": True}))

    async def stream(self, name: str, *, next: int | None = None) -> AsyncStream:
        """Opens a stream where it left off, or at number `next`. Nobody else may write to it meanwhile.

        From `next` on, a sender that crashed may have been first. So until a request proves to be new, one that is
        refused for anything but its contents is `OutcomeUnknown`.
        """
        if next is not None:
            return AsyncStream(self._gateways, name, next, may_repeat=True)
        position = await self._read(f"/v1/streams/{segment(name)}")
        return AsyncStream(self._gateways, name, int(position["next"]), may_repeat=False)

    async def query(
        self,
        accounts: Iterable[int],
        *,
        latest: bool = False,
        assets: Iterable[int] | None = None,
        after_asset: int | None = None,
        limit: int | None = None,
    ) -> Balances:
        """Balances that include all that this client has written or queried, which needs no majority.

        With `latest`, they include all that anybody was acknowledged. With any `assets`, it reads only those.
        `limit` bounds the balances of each account, and the answer's `next` has the `after_asset` to go on with.
        """
        query = {
            "accounts": list(accounts),
            "min_seq": None if latest else self.seen,
            "assets": None if assets is None else list(assets),
            "after_asset": after_asset,
            "limit": limit,
        }
        given = {name: value for name, value in query.items() if value is not None}
        balances = answers.balances(await self._read("/v1/query", given), given)
        self._gateways.note(balances.seq)
        return balances

    def log(self, first: int = 1, *, generation: str | None = None) -> AsyncGenerator[Entry, None]:
        """What this broker submitted and what touches its accounts, from `first` to the end of the log.

        If `first` was saved in a `generation`, and a recovery has not kept that position, it raises `recovered`.
        """
        return _entries(self._log_pages(first, generation))

    def feed(
        self, first: int = 1, *, generation: str | None = None, marks: bool = False
    ) -> AsyncGenerator[Entry, None]:
        """As `log`, but it goes on with each new entry as it happens, with no gap or repeat whatever gateway fails.

        With `marks` it also has every `set_price` that is `ok`.
        """
        return _entries(self._gateways.feed(first, generation, marks))

    async def request(self, id: str | UUID) -> list[Entry]:
        """The entries of this broker's request with an id, however old it is. Of a split one, its first piece's."""
        return list(map(answers.entry, (await self._read(f"/v1/requests/{quote(str(id), safe='')}"))["entries"]))

    def find_reference(self, reference: str) -> AsyncGenerator[Entry, None]:
        """The entries that have a `reference`, and on which this broker may see it, however old they are."""
        return _entries(self._reference_pages(reference))

    async def entry(self, seq: int) -> Entry:
        """The entry with a sequence number."""
        return answers.entry((await self._read(f"/v1/transactions/{seq:d}"))["entry"])

    async def stream_entry(self, stream: str, number: int) -> Entry:
        """The entry with a number in one of this broker's streams, however old it is."""
        return answers.entry(await self._read(f"/v1/streams/{segment(stream)}/{number:d}"))

    async def statement(
        self,
        account: int,
        *,
        first: int = 1,
        last: int | None = None,
        day: date | None = None,
        generation: str | None = None,
        limit: int | None = None,
    ) -> AsyncGenerator[Statement, None]:
        """The pages of an account's statement: from `first` to `last`, or for one business `day`.

        Each page opens with the balances that the one before closed with, unless the account was with another broker
        in between. `generation` is as for `log`. A page has up to `limit` lines, or else 10,000, and must cross the
        line within 6 s.
        """
        returns_at: int | None = None
        while True:
            to = last if returns_at is None else returns_at - 1
            given = {"from": None if first == 1 else first, "to": to, "date": day, "limit": limit}
            parameters = urlencode({name: value for name, value in given.items() if value is not None})
            try:
                page = await self._read(f"/v1/accounts/{account:d}/statement?{parameters}", None, generation)
            except Refused as refusal:
                if refusal.code != "forbidden" or refusal.next is None or returns_at is not None:
                    raise
                returns_at, generation = refusal.next, None
                continue
            yield answers.statement(page)
            generation = None
            if page.get("next") is not None:
                first = int(page["next"])
            elif returns_at is not None:
                first, returns_at = returns_at, None
            else:
                return
            if last is None:
                # The end is fixed, or the statement of a busy account would never reach it.
                last = (await self.query([], latest=True)).seq

    async def account(self, account: int) -> Account:
        """An account's record, with its authorities and its balances."""
        return answers.account(await self._read(f"/v1/accounts/{account:d}"))

    async def asset(self, asset: int) -> Asset:
        """An asset's terms, mark, supply and rule."""
        return answers.asset(await self._read(f"/v1/assets/{asset:d}"))

    def positions(
        self, *, at: int | None = None, day: date | None = None, marks: bool = False, generation: str | None = None
    ) -> AsyncGenerator[moments.Positions, None]:
        """The pages of every balance of the accounts that this broker carried at one moment, perhaps with `marks`.

        That is after transaction `at`, at the close of the business `day`, or else now. `generation` is as for `log`.
        """
        query = {"at": at, "date": day, "marks": "true" if marks else None, "generation": generation}
        return moments.pages(self._read, "/v1/positions", moments.positions, **query)

    def holders(
        self,
        asset: int,
        *,
        at: int | None = None,
        day: date | None = None,
        marks: bool = False,
        generation: str | None = None,
    ) -> AsyncGenerator[moments.Positions, None]:
        """As `positions`, for one asset. The venue and the asset's agent get every broker's holders."""
        query = {"at": at, "date": day, "marks": "true" if marks else None, "generation": generation}
        return moments.pages(self._read, f"/v1/assets/{asset:d}/holders", moments.positions, **query)

    def accounts(
        self, *, at: int | None = None, day: date | None = None, generation: str | None = None
    ) -> AsyncGenerator[moments.Accounts, None]:
        """The pages of the accounts that this broker carried at one moment, which is as for `positions`."""
        return moments.pages(self._read, "/v1/accounts", moments.accounts, at=at, date=day, generation=generation)

    async def assets(self, *, symbol: str | None = None) -> list[Asset]:
        """Every asset in order, or those with exactly this `symbol`."""
        only = "" if symbol is None else "&" + urlencode({"symbol": symbol})
        assets: list[Asset] = []
        first = 0
        while first is not None:
            page = await self._read(f"/v1/assets?from={first:d}{only}")
            assets += map(answers.asset, page["assets"])
            first = page.get("next")
        return assets

    async def instruction(self, *, seller: int, buyer: int, ref: int) -> Instruction:
        """One of this broker's instructions. It raises `not_found` once that is settled or cancelled."""
        return open_items.instruction(await self._read(f"/v1/instructions/{seller:d}/{buyer:d}/{ref:d}"))

    def instructions(self, state: str | None = None) -> AsyncGenerator[Instruction, None]:
        """This broker's open instructions. A `state` is `matched`, `unmatched`, `ready`, or what they wait for."""
        return open_items.each(open_items.instructions(self._read, state))

    def reservations(self, account: int) -> AsyncGenerator[Reservation, None]:
        """An account's reservations. Of another broker's account, they are those for this broker's accounts."""
        return open_items.each(open_items.reservations(self._read, account))

    def orders(self, account: int) -> AsyncGenerator[Order, None]:
        """An account's orders."""
        return open_items.each(open_items.orders(self._read, account))

    async def stage(self, seq: int) -> str:
        """How far a transaction has come: `executed`, `anchored`, `published`, `certified` or `final`."""
        return str((await self._read(f"/v1/transactions/{seq:d}"))["stage"])

    async def status(self, *, allow_stale: bool = False) -> Status:
        """The last sequence number at each stage, and the nodes. It covers all that was acknowledged before.

        With `allow_stale` it needs no majority, and `is_stale` says whether the gateway may be behind.
        """
        return answers.status(await self._read("/v1/status", allow_stale=allow_stale))

    async def renew_key(self, generation: str) -> str:
        """The key that replaces this client's, once that gets `recovered` with this `generation`.

        Reconcile your books before you trade again. This client keeps its old key, so make another with the new one.
        """
        return str((await self._read("/v1/keys/renew", {"generation": generation}))["key"])

    async def close(self) -> None:
        """Closes the connections. A later call opens new ones."""
        await self._gateways.close()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _log_pages(self, first: int, generation: str | None) -> AsyncGenerator[list[Any], None]:
        # The end is fixed, or the reader of a busy venue would never reach it. Only a majority knows the true one,
        # so what a resolver has is read first.
        for latest in False, True:
            last = (await self.query([], latest=latest)).seq
            while first <= last or generation is not None:
                page = await self._read(f"/v1/log?from={first:d}", None, generation)
                yield page["entries"]
                if int(page["next"]) == first:
                    return
                first, generation = int(page["next"]), None

    async def _reference_pages(self, reference: str) -> AsyncGenerator[list[Any], None]:
        first: str | None = "1"
        while first is not None:
            page = await self._read(f"/v1/references/{segment(reference)}?from={first}")
            yield page["entries"]
            first = page.get("next")

    async def _read(
        self, path: str, body: dict[str, Any] | None = None, generation: str | None = None, allow_stale: bool = False
    ) -> Any:
        encoded = None if body is None else encode(body).encode()
        request = Request(path, encoded, is_quick=path == "/v1/query", generation=generation or self.generation)
        request.allows_stale = allow_stale
        try:
            return await self._gateways.call(request, time.monotonic() + self._gateways.timeout)
        except OutcomeUnknown as failure:
            # A read changes nothing, so there is nothing to be in doubt about.
            raise Refused("unavailable", failure.message) from failure


async def _entries(pages: AsyncGenerator[list[Any], None]) -> AsyncGenerator[Entry, None]:
    async with aclosing(pages):
        async for page in pages:
            for entry in page:
                yield answers.entry(entry)
