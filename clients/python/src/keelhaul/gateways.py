"""Getting one request answered, by whichever gateway can."""

import json
import random
import selectors
import ssl
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import Any
from urllib.parse import urlsplit

from . import errors
from .errors import PASSING, Error, OutcomeUnknown, Refused

# A gateway that is silent this long is left for the next. The time doubles, in case the request is just large,
SILENCE_SECONDS_MIN = 0.5
# until it is longer than the 5 s within which a gateway answers.
SILENCE_SECONDS_MAX = 6.0
# The pause after every gateway has failed. It doubles too.
PAUSE_SECONDS_MIN = 0.02
PAUSE_SECONDS_MAX = 0.5
IDLE_CONNECTIONS_MAX = 16


@dataclass
class Request:
    """A call. It is *in doubt* from the moment that an attempt leaves until that same attempt is refused.

    An attempt that went unanswered may land at any time, and a refusal of a later one does not say otherwise.
    So once in doubt after an attempt, a request stays so.
    """

    path: str
    body: bytes | None = None
    in_doubt: bool = False


class Gateway:
    """One gateway, and the idle connections to it."""

    def __init__(self, url: str, ca: str | None) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ValueError(f"{url!r} is not an http or https URL")
        self._url, self._address = url, parts.netloc
        self._tls = ssl.create_default_context(cadata=ca) if parts.scheme == "https" else None
        self._idle: list[HTTPConnection] = []
        self._lock = threading.Lock()

    def attempt(self, request: Request, key: str, timeout: float) -> Any:
        """Sends a request once, and returns the answer."""
        connection = self._connection(timeout)
        was_in_doubt, request.in_doubt = request.in_doubt, True
        try:
            method = "GET" if request.body is None else "POST"
            connection.request(method, request.path, request.body, {"Authorization": f"Bearer {key}"})
            response = connection.getresponse()
            answer = json.loads(response.read())
            failure = None if response.status == 200 else errors.from_body(answer["error"])
        except (OSError, HTTPException, ValueError, KeyError, TypeError) as cause:
            connection.close()
            raise errors.unknown(f"{self._url} did not answer: {cause!r}") from cause
        self._keep(connection)
        if isinstance(failure, Refused):
            request.in_doubt = was_in_doubt
        if failure:
            raise failure
        return answer

    def close(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop().close()

    def _connection(self, timeout: float) -> HTTPConnection:
        with self._lock:
            while self._idle:
                connection = self._idle.pop()
                if _is_sound(connection):
                    connection.sock.settimeout(timeout)
                    return connection
                connection.close()
        if self._tls:
            connection = HTTPSConnection(self._address, timeout=timeout, context=self._tls)
        else:
            connection = HTTPConnection(self._address, timeout=timeout)
        try:
            connection.connect()
        except OSError as cause:
            connection.close()
            raise Refused("unavailable", f"cannot connect to {self._url}: {cause}") from cause
        return connection

    def _keep(self, connection: HTTPConnection) -> None:
        with self._lock:
            if connection.sock and len(self._idle) < IDLE_CONNECTIONS_MAX:
                self._idle.append(connection)
            else:
                connection.close()


def _is_sound(connection: HTTPConnection) -> bool:
    """An idle connection has nothing to read unless it was closed. Using it would raise a needless doubt."""
    with selectors.DefaultSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return not selector.select(0)


class Gateways:
    """All the gateways. Calls go to the one that answered last."""

    def __init__(
        self, urls: Sequence[str], key: str, ca: str | None, patience: float, retry_refusals: bool
    ) -> None:
        if not urls:
            raise ValueError("no gateway is named")
        if not key.isascii() or not key.isprintable():
            raise ValueError("the key is not printable ASCII")
        self._all = [Gateway(url, ca) for url in urls]
        self._key, self._patience, self._retry_refusals = key, patience, retry_refusals
        self._preferred = random.randrange(len(urls))

    def call(self, request: Request) -> Any:
        """Repeats a request until it is answered, or fails for good, or patience ends. Raises the last failure."""
        deadline = time.monotonic() + self._patience
        silence, pause = SILENCE_SECONDS_MIN, PAUSE_SECONDS_MIN
        while True:
            first = self._preferred
            for place in range(first, first + len(self._all)):
                try:
                    answer = self._all[place % len(self._all)].attempt(request, self._key, silence)
                except Error as failure:
                    if not self._may_pass(failure, request) or time.monotonic() >= deadline:
                        raise
                else:
                    self._preferred = place % len(self._all)
                    return answer
            time.sleep(pause)
            silence, pause = min(silence * 2, SILENCE_SECONDS_MAX), min(pause * 2, PAUSE_SECONDS_MAX)

    def close(self) -> None:
        for gateway in self._all:
            gateway.close()

    def _may_pass(self, failure: Error, request: Request) -> bool:
        if isinstance(failure, OutcomeUnknown) or failure.code == "unavailable":
            return True
        return failure.code in PASSING and (self._retry_refusals or request.in_doubt)
