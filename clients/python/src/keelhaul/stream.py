"""A broker's numbered stream, on which requests are applied in order, and each at most once."""

import asyncio
import threading
import time
from collections.abc import Coroutine, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from . import errors
from .answers import Result
from .errors import AlreadyApplied, Error, Refused, RefusedReplay, Replayed
from .gateways import Gateways, Request
from .tx import Transaction


@dataclass(eq=False)
class Submission:
    """A caller's transactions, which go in one request unless the venue finds that too costly."""

    txs: list[Transaction]
    piece_size: int
    wants_legs: bool
    results: list[Result] = field(default_factory=list)
    # Whether its caller is still in `submit`, and so is not the one who calls `resend`.
    is_awaited: bool = False
    # What it ended with, if not with its results.
    failure: Exception | None = None


def _caller() -> object:
    """The task that is running, or else the thread."""
    try:
        return asyncio.current_task()
    except RuntimeError:
        return threading.current_thread()


@dataclass(eq=False)
class Receipt:
    """Shows which submission a call has settled, even if the call's thread is interrupted before it hears."""

    caller: object = field(default_factory=_caller)
    settled: Submission | None = None


class AsyncStream:
    """Get one from `AsyncClient.stream`. It has one request under way at a time, so tasks that share it take turns.

    `next` is the number that the next transaction will get.
    """

    def __init__(self, gateways: Gateways, name: str, next: int, *, may_repeat: bool) -> None:
        self.name, self.next = name, next
        # Whether a sender that crashed may have sent the numbers that are next.
        self._gateways, self._may_repeat = gateways, may_repeat
        # The submissions whose callers have no verdict yet, and the one of them that holds the next numbers.
        self._unsettled: list[Submission] = []
        self._open: Submission | None = None
        # Each copy names a feature level that is known to be in force. So none that lacks its level can land later.
        self._level = 1
        self._lock = asyncio.Lock()
        # Who submitted last, and whether there were ever two callers, or two calls at once.
        self._caller: object = None
        self._is_shared = False
        # The calls of `Stream` that were interrupted. Each is kept until a `resend`, or its caller's next `submit`.
        self._missed: list[Receipt] = []

    @property
    def in_doubt(self) -> bool:
        """Whether a request may or may not have been applied, so that its caller's `resend` must come next."""
        return self._open is not None

    def submit(self, txs: Iterable[Transaction], *, legs: bool = False) -> Coroutine[Any, Any, list[Result]]:
        """Sequences up to 8,000 transactions in their order, all or none, and returns their results.

        With `legs`, each result also says what moved.

        `Refused` means that none was applied or ever will be, and the stream can go on, unless the code is
        `stream_conflict`: then somebody else writes to it. After `OutcomeUnknown`, an interruption or a cancellation,
        call `resend` with the same transactions. `Replayed` has results that somebody else's copy got first.

        If the venue finds the request too costly to take whole, it is sent in pieces, in order. A failure
        after the first piece is then `OutcomeUnknown`, and `resend` goes on with the rest.
        """
        return self._begin(list(txs), legs, Receipt())

    def _begin(self, listed: list[Transaction], legs: bool, receipt: Receipt) -> Coroutine[Any, Any, list[Result]]:
        caller = receipt.caller
        for missed in list(self._missed):
            if missed.caller is caller:
                self._forget(missed)
        is_overlapping = any(it.is_awaited or it is not self._open for it in list(self._unsettled))
        self._is_shared |= is_overlapping or self._caller not in (None, caller)
        self._caller = caller
        # It is noted here, since a task may be cancelled before its first step.
        submission = Submission(listed, len(listed), legs)
        self._unsettled.append(submission)
        return self._submit(submission, receipt)

    async def resend(self, txs: Iterable[Transaction] | None = None) -> list[Result]:
        """Finishes the `submit` of these transactions, which was in doubt or was cancelled. They are applied only once.

        A caller that has the stream to itself may leave them out. It raises `ValueError` if there is no such `submit`,
        or if they are left out on a stream that several tasks or threads have submitted to.
        """
        return await self._resend(None if txs is None else list(txs), Receipt())

    async def _resend(self, listed: list[Transaction] | None, receipt: Receipt) -> list[Result]:
        async with self._lock:
            meant = [it for it in self._unsettled if not it.is_awaited and listed in (None, it.txs)]
            missed = [(it, done) for it in list(self._missed) if (done := it.settled) and listed in (None, done.txs)]
            if not meant and not missed:
                raise ValueError("no such request is in doubt")
            # A caller that was interrupted just as its own request finished would take another's for it.
            if listed is None and self._is_shared:
                raise ValueError("several callers have used this stream, so give resend() the transactions")
            # What is unsent goes first, so an earlier verdict never stands in for an equal request that is still owed.
            if meant:
                return await self._settle(self._open if self._open and self._open in meant else meant[0], receipt)
            earlier, done = missed[-1]
            receipt.settled = done
            self._forget(earlier)
            if done.failure:
                raise done.failure
            return done.results

    def _forget(self, missed: Receipt) -> None:
        # Its own thread and the loop's may both do this.
        with suppress(ValueError):
            self._missed.remove(missed)

    async def _submit(self, submission: Submission, receipt: Receipt) -> list[Result]:
        submission.is_awaited = True
        try:
            async with self._lock:
                return await self._settle(submission, receipt)
        finally:
            submission.is_awaited = False

    async def _settle(self, submission: Submission, receipt: Receipt) -> list[Result]:
        try:
            if self._open not in (None, submission):
                raise Refused("in_doubt", "an earlier request has no known outcome: its caller must resend it first")
            was_sent, self._open = self._may_repeat or self._open is submission, submission
            return await self._send(submission, was_sent=was_sent)
        except Exception as failure:
            submission.failure = None if self._open is submission else failure
            raise
        finally:
            if self._open is not submission:
                receipt.settled = submission
                self._unsettled.remove(submission)

    async def _send(self, submission: Submission, *, was_sent: bool) -> list[Result]:
        while True:
            confirmed = len(submission.results)
            piece = submission.txs[confirmed : confirmed + submission.piece_size]
            body = {"stream": self.name, "first": self.next, "txs": piece, "legs": submission.wants_legs}
            try:
                request = Request.submission(body, was_sent=was_sent)
            except (TypeError, ValueError):
                self._open = None
                raise
            request.level = self._level
            try:
                results = await self._gateways.submit(request, time.monotonic() + self._gateways.timeout)
            except AlreadyApplied as failure:
                end = self.next + len(submission.txs) - confirmed
                if (failure.next or 0) < end:
                    # Its last transactions are not applied, and may be sent only once the first have been compared.
                    raise errors.in_doubt(failure) from failure
                self.next, self._open = end, None
                raise
            except Error as failure:
                if (level := errors.level_asked_for(failure)) and level > self._level:
                    self._level, was_sent = level, request.in_doubt
                    continue
                if failure.fits and failure.fits < len(piece):
                    # A copy of the whole may still land, so the pieces inherit any doubt.
                    submission.piece_size, was_sent = failure.fits, request.in_doubt
                    continue
                if confirmed or (request.in_doubt and not failure.is_final):
                    raise errors.in_doubt(failure) from failure
                self._open = None
                raise
            if request.replays == request.unrefused and not self._may_repeat:
                kind = RefusedReplay if request.idle_replays == request.unrefused and not confirmed else Replayed
                replayed = kind("stream_conflict", f"another sender used number {self.next} of {self.name!r} first")
                replayed.results, self._open = submission.results + results, None
                raise replayed
            # Numbers are used in order, so if these were new, no later one has been used.
            self._may_repeat = self._may_repeat and all(result.replayed for result in results)
            submission.results += results
            self.next += len(piece)
            if confirmed + len(piece) == len(submission.txs):
                self._open = None
                return submission.results
