"""A broker's numbered stream, on which a request is applied at most once however often it is sent."""

import json
import threading
from collections.abc import Callable, Iterable

from . import answers, errors
from .answers import Result
from .errors import AlreadyApplied, Error, Refused
from .gateways import Gateways, Request
from .tx import Transaction


class Stream:
    """Get one from `Client.stream`. It has one request under way at a time, so open one for each thread.

    `next` is the number that the next transaction will get.
    """

    def __init__(
        self, gateways: Gateways, name: str, next: int, on_acknowledged: Callable[[int], None]
    ) -> None:
        self.name, self.next = name, next
        self._gateways, self._on_acknowledged = gateways, on_acknowledged
        # The last request and the number after its own, until its fate is known.
        self._open: tuple[Request, int] | None = None
        self._lock = threading.Lock()

    @property
    def in_doubt(self) -> bool:
        """Whether a request may or may not have been applied, so that `resend` must come next."""
        request = self._open
        return request is not None and request[0].in_doubt

    def submit(self, txs: Iterable[Transaction]) -> list[Result]:
        """Sequences up to 8,000 transactions in their order, all or none, and returns their results.

        `Refused` means that none was applied or ever will be, and the stream can go on. After
        `OutcomeUnknown`, or an interruption, the request keeps its numbers: call `resend`.
        """
        listed = list(txs)
        with self._lock:
            if self.in_doubt:
                raise Refused("in_doubt", "an earlier request has no known outcome; call resend() first")
            body = json.dumps({"stream": self.name, "first": self.next, "txs": listed}, default=dict)
            self._open = Request("/v1/transactions", body.encode()), self.next + len(listed)
            return self._send(*self._open)

    def resend(self) -> list[Result]:
        """Sends the request that is in doubt again, and returns its results. It is applied only once."""
        with self._lock:
            if self._open is None or not self.in_doubt:
                raise ValueError("no request is in doubt")
            return self._send(*self._open)

    def _send(self, request: Request, end: int) -> list[Result]:
        try:
            results = [answers.result(body) for body in self._gateways.call(request)["results"]]
        except AlreadyApplied:
            self.next, self._open = end, None
            raise
        except Error as failure:
            if request.in_doubt:
                raise errors.unknown(f"it was sent, and may have been sequenced ({failure})") from failure
            self._open = None
            raise
        if results:
            self._on_acknowledged(results[-1].seq)
        self.next, self._open = end, None
        return results
