"""The client for programs without asyncio. Each call is that of `AsyncClient`, run on a thread that all share."""

import asyncio
import os
import selectors
import threading
import weakref
from collections.abc import AsyncGenerator, Coroutine, Iterable, Iterator, Sequence
from datetime import date
from itertools import chain
from queue import SimpleQueue
from typing import Any, TypeVar
from uuid import UUID

from . import answers, moments, open_items
from .answers import Account, Asset, Balances, Entry, Result, Statement, Status
from .client import AsyncClient
from .errors import Error
from .open_items import Instruction, Order, Reservation
from .options import BaseClient
from .stream import AsyncStream, Receipt
from .tx import Transaction

T = TypeVar("T")

# By process, since a fork inherits its parent's loop but not the thread that runs it.
_loops: dict[int, tuple[asyncio.AbstractEventLoop, threading.Thread]] = {}


def _loop() -> asyncio.AbstractEventLoop:
    if os.getpid() not in _loops:
        # A fork would share an epoll instance, and take its parent's sockets out of it as it ends.
        can_poll = hasattr(selectors, "PollSelector")
        loop = asyncio.SelectorEventLoop(selectors.PollSelector()) if can_poll else asyncio.new_event_loop()
        thread = threading.Thread(target=loop.run_forever, name="keelhaul", daemon=True)
        # It runs before it is listed, so that an interrupt leaves no loop that nobody turns.
        thread.start()
        if _loops.setdefault(os.getpid(), (loop, thread))[0] is not loop:
            loop.call_soon_threadsafe(loop.stop)
            thread.join()
            loop.close()
    return _loops[os.getpid()][0]


def _run(call: Coroutine[Any, Any, T]) -> T:
    """An interrupt can leave any lock held, even a `Future`'s. So the loop's thread takes none of the caller's."""
    loop, begun = _loop(), list[asyncio.Task[T]]()
    ended = SimpleQueue[asyncio.Task[T]]()

    def begin() -> None:
        begun.append(loop.create_task(call))
        begun[0].add_done_callback(ended.put)

    def give_up() -> None:
        for task in begun:
            # A failure that nobody looks at would be logged.
            task.add_done_callback(lambda it: it.cancelled() or it.exception())
            task.cancel()

    try:
        loop.call_soon_threadsafe(begin)
        task = ended.get()
    except BaseException:
        loop.call_soon_threadsafe(give_up)
        raise
    return task.result()


async def _next_of(items: AsyncGenerator[T, None]) -> T | None:
    return await anext(items, None)


def _clean_up(client: AsyncClient) -> None:
    """Closes a client that its owner did not. That may happen on the loop's thread, which must not wait for itself."""
    if os.getpid() in _loops:
        loop, thread = _loops[os.getpid()]
        if threading.current_thread() is thread:
            asyncio.run_coroutine_threadsafe(client.close(), loop)
        else:
            _run(client.close())


class Stream:
    """Get one from `Client.stream`. It has one request under way at a time. Threads may share it, and take turns."""

    def __init__(self, client: "Client", inner: AsyncStream) -> None:
        self._client, self._inner = client, inner

    @property
    def name(self) -> str:
        """The broker's name for it."""
        return self._inner.name

    @property
    def next(self) -> int:
        """The number that the next transaction will get."""
        return self._inner.next

    @property
    def in_doubt(self) -> bool:
        """Whether a request may or may not have been applied, so that `resend` must come next."""
        return self._inner.in_doubt

    def submit(self, txs: Iterable[Transaction], *, legs: bool = False) -> list[Result]:
        """Sequences transactions in their order, and returns their results. See `AsyncStream.submit`."""
        receipt = Receipt()
        return self._hear(self._inner._begin(list(txs), legs, receipt), receipt)

    def resend(self, txs: Iterable[Transaction] | None = None) -> list[Result]:
        """Finishes a `submit` whose outcome is unknown, and returns its results. See `AsyncStream.resend`."""
        receipt = Receipt()
        return self._hear(self._inner._resend(None if txs is None else list(txs), receipt), receipt)

    def _hear(self, call: Coroutine[Any, Any, list[Result]], receipt: Receipt) -> list[Result]:
        """The loop's thread may settle a call just as this one is interrupted. Its verdict then waits for `resend`."""
        try:
            return _run(call)
        except BaseException as ending:
            is_verdict = receipt.settled is not None and ending is receipt.settled.failure
            if not is_verdict and not isinstance(ending, Error):
                self._inner._missed.append(receipt)
            raise


class Client(BaseClient):
    """Any number of threads may share one, and it survives a fork. `AsyncClient` describes each call in full."""

    def _open(self, gateways: Sequence[str], key: str, ca: str | None, timeout: float, retry: bool) -> None:
        self._inner = AsyncClient(gateways, key, ca=ca, timeout=timeout, retry_refusals=retry)
        weakref.finalize(self, _clean_up, self._inner)

    @property
    def seen(self) -> int:
        """The highest sequence number that this client was acknowledged, or has queried at."""
        return self._inner.seen

    @property
    def generation(self) -> str | None:
        """The name of the generation that last answered. Save it with any sequence number that you save."""
        return self._inner.generation

    def submit(self, txs: Iterable[Transaction], *, id: str | UUID | None = None, legs: bool = False) -> list[Result]:
        """Sequences up to 8,000 transactions in their order, once, and returns their results."""
        return _run(self._inner.submit(list(txs), id=id, legs=legs))

    def resend(self, id: str | UUID, txs: Iterable[Transaction], *, legs: bool = False) -> list[Result]:
        """As `submit`, for a request that may have been sent before. It is applied only once."""
        return _run(self._inner.resend(id, list(txs), legs=legs))

    def dry_run(self, txs: Iterable[Transaction]) -> list[Result]:
        """The results that these transactions would have had just now, each with a `seq` of 0. Nothing is sequenced."""
        return _run(self._inner.dry_run(list(txs)))

    def stream(self, name: str, *, next: int | None = None) -> Stream:
        """Opens a stream where it left off, or at number `next`. Nobody else may write to it meanwhile."""
        return Stream(self, _run(self._inner.stream(name, next=next)))

    def query(
        self,
        accounts: Iterable[int],
        *,
        latest: bool = False,
        assets: Iterable[int] | None = None,
        after_asset: int | None = None,
        limit: int | None = None,
    ) -> Balances:
        """Balances that include all that this client has written, or with `latest` all that anybody has."""
        only = None if assets is None else list(assets)
        return _run(self._inner.query(list(accounts), latest=latest, assets=only, after_asset=after_asset, limit=limit))

    def log(self, first: int = 1, *, generation: str | None = None) -> Iterator[Entry]:
        """This broker's entries, from `first` to the end of the log."""
        return self._entries(self._inner._log_pages(first, generation))

    def feed(self, first: int = 1, *, generation: str | None = None, marks: bool = False) -> Iterator[Entry]:
        """As `log`, but it goes on with each new entry as it happens."""
        return self._entries(self._inner._gateways.feed(first, generation, marks))

    def request(self, id: str | UUID) -> list[Entry]:
        """The entries of this broker's request with an id, however old it is."""
        return _run(self._inner.request(id))

    def find_reference(self, reference: str) -> Iterator[Entry]:
        """The entries that have a `reference`, and on which this broker may see it, however old they are."""
        return self._entries(self._inner._reference_pages(reference))

    def entry(self, seq: int) -> Entry:
        """The entry with a sequence number."""
        return _run(self._inner.entry(seq))

    def stream_entry(self, stream: str, number: int) -> Entry:
        """The entry with a number in one of this broker's streams, however old it is."""
        return _run(self._inner.stream_entry(stream, number))

    def statement(
        self,
        account: int,
        *,
        first: int = 1,
        last: int | None = None,
        day: date | None = None,
        generation: str | None = None,
        limit: int | None = None,
    ) -> Iterator[Statement]:
        """The pages of an account's statement: from `first` to `last`, or for one business `day`."""
        pages = self._inner.statement(account, first=first, last=last, day=day, generation=generation, limit=limit)
        return self._each(pages)

    def account(self, account: int) -> Account:
        """An account's record, with its authorities and its balances."""
        return _run(self._inner.account(account))

    def asset(self, asset: int) -> Asset:
        """An asset's terms, mark, supply and rule."""
        return _run(self._inner.asset(asset))

    def positions(
        self, *, at: int | None = None, day: date | None = None, marks: bool = False, generation: str | None = None
    ) -> Iterator[moments.Positions]:
        """The pages of this broker's balances after transaction `at`, at the close of a business `day`, or else now."""
        return self._each(self._inner.positions(at=at, day=day, marks=marks, generation=generation))

    def holders(
        self,
        asset: int,
        *,
        at: int | None = None,
        day: date | None = None,
        marks: bool = False,
        generation: str | None = None,
    ) -> Iterator[moments.Positions]:
        """As `positions`, for one asset. The venue and the asset's agent get every broker's holders."""
        return self._each(self._inner.holders(asset, at=at, day=day, marks=marks, generation=generation))

    def accounts(
        self, *, at: int | None = None, day: date | None = None, generation: str | None = None
    ) -> Iterator[moments.Accounts]:
        """The pages of the accounts that this broker carried at one moment, which is as for `positions`."""
        return self._each(self._inner.accounts(at=at, day=day, generation=generation))

    def assets(self, *, symbol: str | None = None) -> list[Asset]:
        """Every asset in order, or those with exactly this `symbol`."""
        return _run(self._inner.assets(symbol=symbol))

    def instruction(self, *, seller: int, buyer: int, ref: int) -> Instruction:
        """One of this broker's instructions, while it is open."""
        return _run(self._inner.instruction(seller=seller, buyer=buyer, ref=ref))

    def instructions(self, state: str | None = None) -> Iterator[Instruction]:
        """This broker's open instructions. A `state` is `matched`, `unmatched`, `ready`, or what they wait for."""
        return chain.from_iterable(self._each(open_items.instructions(self._inner._read, state)))

    def reservations(self, account: int) -> Iterator[Reservation]:
        """An account's reservations."""
        return chain.from_iterable(self._each(open_items.reservations(self._inner._read, account)))

    def orders(self, account: int) -> Iterator[Order]:
        """An account's orders."""
        return chain.from_iterable(self._each(open_items.orders(self._inner._read, account)))

    def stage(self, seq: int) -> str:
        """How far a transaction has come: `executed`, `anchored`, `published`, `certified` or `final`."""
        return _run(self._inner.stage(seq))

    def status(self, *, allow_stale: bool = False) -> Status:
        """The last sequence number at each stage, and the nodes. It covers all that was acknowledged before.

        With `allow_stale` it needs no majority, and `is_stale` says whether the gateway may be behind.
        """
        return _run(self._inner.status(allow_stale=allow_stale))

    def renew_key(self, generation: str) -> str:
        """The key that replaces this client's, once that gets `recovered` with this `generation`."""
        return _run(self._inner.renew_key(generation))

    def close(self) -> None:
        """Closes the connections. A later call opens new ones."""
        _run(self._inner.close())

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _each(self, items: AsyncGenerator[T, None]) -> Iterator[T]:
        """If it is dropped half read, the loop closes `items`, as it does any asynchronous generator."""
        while (item := _run(_next_of(items))) is not None:
            yield item

    def _entries(self, pages: AsyncGenerator[list[Any], None]) -> Iterator[Entry]:
        """Entries change threads a page at a time, which is many times quicker than one by one."""
        return (answers.entry(entry) for page in self._each(pages) for entry in page)
