"""A broker's numbered stream, on which requests are applied in order, and each at most once."""

import asyncio
import time
from collections.abc import Iterable
from dataclasses import dataclass, field

from . import errors
from .answers import Result
from .errors import FINAL, AlreadyApplied, Error, Refused
from .gateways import Gateways, Request
from .tx import Transaction


@dataclass
class Submission:
    """A caller's transactions, which go in one request unless the venue finds that too costly."""

    unconfirmed: list[Transaction]
    piece_size: int
    wants_legs: bool
    results: list[Result] = field(default_factory=list)


class AsyncStream:
    """Get one from `AsyncClient.stream`. It has one request under way at a time, so tasks that share it take turns.

    `next` is the number that the next transaction will get.
    """

    def __init__(self, gateways: Gateways, name: str, next: int, *, may_repeat: bool) -> None:
        self.name, self.next = name, next
        self._gateways, self._may_repeat = gateways, may_repeat
        self._open: Submission | None = None
        self._lock = asyncio.Lock()

    @property
    def in_doubt(self) -> bool:
        """Whether a request may or may not have been applied, so that `resend` must come next."""
        return self._open is not None

    async def submit(self, txs: Iterable[Transaction], *, legs: bool = False) -> list[Result]:
        """Sequences up to 8,000 transactions in their order, all or none, and returns their results.

        With `legs`, each result also says what moved.

        `Refused` means that none was applied or ever will be, and the stream can go on, unless the code is
        `stream_conflict`: then somebody else writes to it. After `OutcomeUnknown`, an interruption or a cancellation,
        the request keeps its numbers: call `resend`.

        If the venue finds the request too costly to take whole, it is sent in pieces, in order. A failure
        after the first piece is then `OutcomeUnknown`, and `resend` goes on with the rest.
        """
        listed = list(txs)
        async with self._lock:
            if self._open is not None:
                raise Refused("in_doubt", "an earlier request has no known outcome; call resend() first")
            self._open = Submission(listed, len(listed), legs)
            return await self._send(self._open, was_sent=False)

    async def resend(self) -> list[Result]:
        """Sends the request that is in doubt again, and returns its results. It is applied only once."""
        async with self._lock:
            if self._open is None:
                raise ValueError("no request is in doubt")
            return await self._send(self._open, was_sent=True)

    async def _send(self, submission: Submission, *, was_sent: bool) -> list[Result]:
        while True:
            piece = submission.unconfirmed[: submission.piece_size]
            body = {"stream": self.name, "first": self.next, "txs": piece, "legs": submission.wants_legs}
            try:
                request = Request.submission(body, was_sent=was_sent)
            except (TypeError, ValueError):
                self._open = None
                raise
            try:
                results = await self._gateways.submit(request, time.monotonic() + self._gateways.timeout)
                if request.replays == request.unrefused and not self._may_repeat:
                    raise Refused("stream_conflict", f"another sender used number {self.next} of {self.name!r} first")
            except AlreadyApplied:
                self.next, self._open = self.next + len(submission.unconfirmed), None
                raise
            except Error as failure:
                if failure.fits and failure.fits < len(piece):
                    # A copy of the whole may still land, so the pieces inherit any doubt.
                    submission.piece_size, was_sent = failure.fits, request.in_doubt
                    continue
                if submission.results or (request.in_doubt and failure.code not in FINAL):
                    raise errors.unknown(f"it was sent, and may have been sequenced ({failure})") from failure
                self._open = None
                raise
            submission.results += results
            self.next += len(piece)
            del submission.unconfirmed[: len(piece)]
            if not submission.unconfirmed:
                self._open = None
                return submission.results
