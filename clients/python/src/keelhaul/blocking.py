"""The client for programs without asyncio. Each call is that of `AsyncClient`, run on blocking sockets."""

import threading
from collections.abc import AsyncGenerator, Awaitable, Iterable, Iterator, Sequence
from datetime import date
from typing import TypeVar

from .answers import Account, Asset, Balances, Entry, Result, Statement, Status
from .client import AsyncClient
from .options import BaseClient
from .stream import AsyncStream
from .transport import BlockingTransport
from .tx import Transaction

T = TypeVar("T")


def _run(call: Awaitable[T]) -> T:
    try:
        next(call.__await__())
    except StopIteration as end:
        value: T = end.value
        return value
    raise AssertionError("a call on blocking sockets never suspends")


def _each(items: AsyncGenerator[T, None]) -> Iterator[T]:
    try:
        while True:
            yield _run(anext(items))
    except StopAsyncIteration:
        return
    finally:
        _run(items.aclose())


class _OnBlockingSockets(AsyncClient):
    _transport = BlockingTransport


class Stream:
    """Get one from `Client.stream`. It has one request under way at a time, so open one for each thread."""

    def __init__(self, inner: AsyncStream) -> None:
        self._inner, self._lock = inner, threading.Lock()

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
        with self._lock:
            return _run(self._inner.submit(txs, legs=legs))

    def resend(self) -> list[Result]:
        """Sends the request that is in doubt again, and returns its results. It is applied only once."""
        with self._lock:
            return _run(self._inner.resend())


class Client(BaseClient):
    """Any number of threads may share one. `AsyncClient` describes each call in full."""

    def _open(self, gateways: Sequence[str], key: str, ca: str | None, timeout: float, retry: bool) -> None:
        self._inner = _OnBlockingSockets(gateways, key, ca=ca, timeout=timeout, retry_refusals=retry)

    @property
    def seen(self) -> int:
        """The highest sequence number that this client was acknowledged, or has queried at."""
        return self._inner.seen

    def stream(self, name: str | None = None, *, next: int | None = None) -> Stream:
        """Opens a stream where it left off, or at number `next`. Without a name it opens a new one."""
        return Stream(_run(self._inner.stream(name, next=next)))

    def query(self, accounts: Iterable[int], *, latest: bool = False) -> Balances:
        """Balances that include all that this client has written, or with `latest` all that anybody has."""
        return _run(self._inner.query(accounts, latest=latest))

    def log(self, first: int = 1) -> Iterator[Entry]:
        """This broker's entries, from `first` to the end of the log."""
        return _each(self._inner.log(first))

    def feed(self, first: int = 1) -> Iterator[Entry]:
        """As `log`, but it goes on with each new entry as it happens."""
        return _each(self._inner.feed(first))

    def entry(self, seq: int) -> Entry:
        """The entry with a sequence number."""
        return _run(self._inner.entry(seq))

    def stream_entry(self, stream: str, number: int) -> Entry:
        """The entry with a number in one of this broker's streams, however old it is."""
        return _run(self._inner.stream_entry(stream, number))

    def statement(
        self, account: int, *, first: int = 1, last: int | None = None, day: date | None = None
    ) -> Iterator[Statement]:
        """The pages of an account's statement: from `first` to `last`, or for one business `day`."""
        return _each(self._inner.statement(account, first=first, last=last, day=day))

    def account(self, account: int) -> Account:
        """An account's record, with its authorities and its balances."""
        return _run(self._inner.account(account))

    def asset(self, asset: int) -> Asset:
        """An asset's terms, mark, supply and rule."""
        return _run(self._inner.asset(asset))

    def assets(self) -> list[Asset]:
        """Every asset, in order."""
        return _run(self._inner.assets())

    def stage(self, seq: int) -> str:
        """How far a transaction has come: `executed`, `anchored`, `published` or `final`."""
        return _run(self._inner.stage(seq))

    def status(self) -> Status:
        """The last sequence number at each stage, and the nodes."""
        return _run(self._inner.status())

    def close(self) -> None:
        """Closes the connections. A later call opens new ones."""
        self._inner.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
