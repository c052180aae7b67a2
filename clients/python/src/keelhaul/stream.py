"""A broker's numbered stream, on which a request is applied at most once however often it is sent."""

import asyncio
import json
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from . import answers, errors
from .answers import Result
from .errors import AlreadyApplied, Error, Refused
from .gateways import Gateways, Request
from .tx import Transaction


@dataclass
class Submission:
    """A caller's transactions, which go in one request unless the venue finds that too costly."""

    unconfirmed: list[Transaction]
    piece_size: int
    wants_legs: bool
    results: list[Result] = field(default_factory=list)
    # The request that is under way, until its fate is known.
    request: Request | None = None
    was_in_doubt: bool = False

    @property
    def in_doubt(self) -> bool:
        is_unanswered = self.request is not None and self.request.in_doubt
        return self.was_in_doubt or is_unanswered or bool(self.results)


class AsyncStream:
    """Get one from `AsyncClient.stream`. It has one request under way at a time, so open one for each task.

    `next` is the number that the next transaction will get.
    """

    def __init__(
        self, gateways: Gateways, name: str, next: int, on_acknowledged: Callable[[int], None]
    ) -> None:
        self.name, self.next = name, next
        self._gateways, self._on_acknowledged = gateways, on_acknowledged
        self._open: Submission | None = None
        self._lock = asyncio.Lock()

    @property
    def in_doubt(self) -> bool:
        """Whether a request may or may not have been applied, so that `resend` must come next."""
        submission = self._open
        return submission is not None and submission.in_doubt

    async def submit(self, txs: Iterable[Transaction], *, legs: bool = False) -> list[Result]:
        """Sequences up to 8,000 transactions in their order, all or none, and returns their results.

        With `legs`, each result also says what moved.

        `Refused` means that none was applied or ever will be, and the stream can go on. After
        `OutcomeUnknown`, an interruption or a cancellation, the request keeps its numbers: call `resend`.

        If the venue finds the request too costly to take whole, it is sent in pieces, in order. A failure
        after the first piece is then `OutcomeUnknown`, and `resend` goes on with the rest.
        """
        listed = list(txs)
        async with self._lock:
            if self.in_doubt:
                raise Refused("in_doubt", "an earlier request has no known outcome; call resend() first")
            self._open = Submission(listed, len(listed), legs)
            return await self._send(self._open)

    async def resend(self) -> list[Result]:
        """Sends the request that is in doubt again, and returns its results. It is applied only once."""
        async with self._lock:
            if self._open is None or not self.in_doubt:
                raise ValueError("no request is in doubt")
            return await self._send(self._open)

    async def _send(self, submission: Submission) -> list[Result]:
        while True:
            piece = submission.unconfirmed[: submission.piece_size]
            if submission.request is None:
                body = {"stream": self.name, "first": self.next, "txs": piece, "legs": submission.wants_legs}
                submission.request = Request("/v1/transactions", json.dumps(body, default=dict).encode())
            try:
                results = list(map(answers.result, (await self._gateways.call(submission.request))["results"]))
            except AlreadyApplied:
                self.next, self._open = self.next + len(submission.unconfirmed), None
                raise
            except Error as failure:
                if failure.fits and failure.fits < len(piece):
                    # An earlier attempt at the whole may still land, so the pieces inherit any doubt.
                    submission.was_in_doubt = submission.in_doubt
                    submission.piece_size, submission.request = failure.fits, None
                    continue
                if submission.in_doubt:
                    raise errors.unknown(f"it was sent, and may have been sequenced ({failure})") from failure
                self._open = None
                raise
            if results:
                self._on_acknowledged(results[-1].seq)
            submission.results += results
            self.next += len(piece)
            del submission.unconfirmed[: len(piece)]
            submission.request = None
            if not submission.unconfirmed:
                self._open = None
                return submission.results
