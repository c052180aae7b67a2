"""Getting one request answered, by whichever gateway can."""

import json
import random
import time
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing
from dataclasses import dataclass
from typing import Any

from . import errors
from .errors import PASSING, Error, OutcomeUnknown, Refused
from .transport import BROKEN, Connection, Transport

# A gateway that is silent this long is left for the next. The time doubles, in case the request is just large,
SILENCE_SECONDS_MIN = 0.5
# until it is longer than the 5 s within which a gateway answers.
SILENCE_SECONDS_MAX = 6.0
# The pause after every gateway has failed. It doubles too.
PAUSE_SECONDS_MIN = 0.02
PAUSE_SECONDS_MAX = 0.5
# A feed says something every second, so one that is silent this long is left.
FEED_SILENCE_SECONDS = 2.5


@dataclass
class Request:
    """A call. It is *in doubt* from the moment that an attempt leaves until that same attempt is refused.

    An attempt that went unanswered may land at any time, and a refusal of a later one does not say otherwise.
    So once in doubt after an attempt, a request stays so.
    """

    path: str
    body: bytes | None = None
    in_doubt: bool = False


async def _connect(gateway: Transport, timeout: float) -> Connection:
    try:
        return await gateway.connection(timeout)
    except BROKEN as cause:
        raise Refused("unavailable", f"cannot connect to {gateway.url}: {cause}") from cause


async def _read_json(connection: Connection) -> Any:
    return json.loads(b"".join([piece async for piece in connection.pieces()]))


async def _attempt(gateway: Transport, request: Request, key: str, timeout: float) -> Any:
    """Sends a request once, and returns the answer."""
    connection = await _connect(gateway, timeout)
    was_in_doubt, request.in_doubt = request.in_doubt, True
    try:
        status = await connection.send(request.path, key, request.body)
        answer = await _read_json(connection)
        failure = None if status == 200 else errors.from_body(answer["error"])
    except (*BROKEN, KeyError, TypeError) as cause:
        connection.close()
        raise errors.unknown(f"{gateway.url} did not answer: {cause!r}") from cause
    except BaseException:
        # The caller was interrupted or cancelled, and the answer may still come.
        connection.close()
        raise
    gateway.keep(connection)
    if isinstance(failure, Refused):
        request.in_doubt = was_in_doubt
    if failure:
        raise failure
    return answer


async def _events(gateway: Transport, first: int, key: str) -> AsyncGenerator[tuple[int, Any], None]:
    """One gateway's feed, until it fails. It gives where to go on from, with an entry or with None."""
    connection = await _connect(gateway, FEED_SILENCE_SECONDS)
    try:
        if await connection.send(f"/v1/feed?from={first:d}", key, None) != 200:
            raise errors.from_body((await _read_json(connection))["error"])
        unfinished = b""
        async with aclosing(connection.pieces()) as pieces:
            async for piece in pieces:
                *lines, unfinished = (unfinished + piece).split(b"\n")
                for line in lines:
                    if line.startswith(b"data: "):
                        entry = json.loads(line.removeprefix(b"data: "))
                        yield int(entry["seq"]) + 1, entry
                    elif line.startswith(b": next "):
                        yield int(line.removeprefix(b": next ")), None
        raise EOFError("the feed ended")
    except (*BROKEN, KeyError, TypeError) as cause:
        raise Refused("unavailable", f"{gateway.url} does not give the feed: {cause!r}") from cause
    finally:
        connection.close()


class Gateways:
    """All the gateways. Calls go to the one that answered last."""

    def __init__(
        self,
        transport: type[Transport],
        urls: Sequence[str],
        key: str,
        ca: str | None,
        timeout: float,
        retry_refusals: bool,
    ) -> None:
        if not urls:
            raise ValueError("no gateway is named")
        if not key.isascii() or not key.isprintable():
            raise ValueError("the key is not printable ASCII")
        self._all = [transport(url, ca) for url in urls]
        self._sleep = transport.sleep
        self._key, self._timeout, self._retry_refusals = key, timeout, retry_refusals
        self._preferred = random.randrange(len(urls))

    async def call(self, request: Request) -> Any:
        """Repeats a request until it is answered, or fails for good, or the timeout ends. Raises the last failure."""
        deadline = time.monotonic() + self._timeout
        silence, pause = SILENCE_SECONDS_MIN, PAUSE_SECONDS_MIN
        while True:
            first = self._preferred
            for place in range(first, first + len(self._all)):
                try:
                    answer = await _attempt(self._all[place % len(self._all)], request, self._key, silence)
                except Error as failure:
                    if not self._may_pass(failure, request) or time.monotonic() >= deadline:
                        raise
                else:
                    self._preferred = place % len(self._all)
                    return answer
            await self._sleep(pause)
            silence, pause = min(silence * 2, SILENCE_SECONDS_MAX), min(pause * 2, PAUSE_SECONDS_MAX)

    async def feed(self, first: int) -> AsyncGenerator[Any, None]:
        """Entries without end, from one gateway after another. It fails if none gives any within the timeout."""
        deadline, place = time.monotonic() + self._timeout, self._preferred
        while True:
            try:
                async with aclosing(_events(self._all[place % len(self._all)], first, self._key)) as events:
                    async for position, entry in events:
                        first = position
                        if entry:
                            yield entry
                        deadline = time.monotonic() + self._timeout
            except Error as failure:
                if failure.code not in PASSING or time.monotonic() >= deadline:
                    raise
            place += 1
            await self._sleep(PAUSE_SECONDS_MIN)

    def close(self) -> None:
        for gateway in self._all:
            gateway.close()

    def _may_pass(self, failure: Error, request: Request) -> bool:
        if isinstance(failure, OutcomeUnknown) or failure.code == "unavailable":
            return True
        return failure.code in PASSING and (self._retry_refusals or request.in_doubt)
