"""Getting one request answered, by whichever gateway can. clients/README.md gives the rules that it follows."""

import asyncio
import copy
import json
import math
import os
import random
import ssl
import time
from collections.abc import AsyncGenerator, Coroutine, Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote

import aiohttp
import yarl

from . import answers, errors
from .answers import Result
from .batches import Batcher, is_payment
from .errors import LASTING, OVERLOAD, PASSING, Error, OutcomeUnknown, Refused
from .inbox import Alarms, Inbox
from .proxies import Response, describe_answer, describe_error, proxy_for
from .values import encode

# All times are in seconds. A request is late after twice the usual wait, but within these bounds.
LATE_MIN, LATE_MAX = 0.01, 1.0
# The pause after a refusal, unless the venue asks for a longer one. It doubles.
PAUSE_MIN, PAUSE_MAX = 0.02, 0.5
# Thousands of clients lose a gateway together. So each leaves it alone for a random part of the first time, unless the
# others fail a request, or make it late by the second.
REDIAL_SPREAD, REDIAL_LATENESS = 20.0, 0.1
# A gateway answers within 5 s, and its feed says something every second.
COPY_SECONDS = 6
COPY_TIMEOUT = aiohttp.ClientTimeout(total=COPY_SECONDS, connect=5)
FEED_TIMEOUT = aiohttp.ClientTimeout(total=None, connect=2.5, sock_read=2.5)
# A gateway reads no longer body. Every request that it would take fits, so no client can have had a longer one applied.
BODY_BYTES_MAX = 32 << 20
# To each gateway. A feed keeps one, and a call that finds none free waits.
CONNECTIONS_MAX = 256
# These refuse a call of several requests for its own form, which says nothing of any of them.
BLAME_THE_CALL = ("malformed", "too_large", "not_found")
# Every answer names the venue's generation in this header. In a request it names that of `from` or `min_seq`.
GENERATION = "Keelhaul-Generation"
# A call names the URL that was dialed. Its answer names the connection that it came by, which may be a proxy's.
URL, PROXIED = "Keelhaul-Url", "Keelhaul-Proxied"
# A submission may name the highest feature level that it may use. Its answer says if the call sequenced nothing.
LEVEL, REPLAYED = "Keelhaul-Level", "Keelhaul-Replayed"

CANNOT_CONNECT = "cannot connect to "
NOT_SENT = (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError, aiohttp.ClientHttpProxyError)
# The last three come from an answer that is not the API's, such as a proxy's page.
BROKEN = (aiohttp.ClientError, asyncio.TimeoutError, ValueError, KeyError, TypeError)

# A fork shares its parent's connections. If its garbage collector closed them, the parent would stop hearing from them.
_open_sessions: set[aiohttp.ClientSession] = set()


@dataclass(slots=True)
class Request:
    """A call, of which several copies may be sent.

    A copy that went unanswered may land at any time, and the refusal of another does not say otherwise. So
    `unrefused` counts the copies that have left and have not themselves been refused. A proxy may make two of one, so a
    refusal that comes through a proxy takes nothing off.
    """

    path: str
    body: bytes | None = None
    is_submission: bool = False
    # Whether the answer usually comes within milliseconds. Any other request is late only after `LATE_MAX`.
    is_quick: bool = False
    unrefused: int = 0
    # How many copies got the results of an earlier one. On a stream it matters whether that one was ours.
    replays: int = 0
    # How many of those surely added nothing, not even through a proxy's repeat.
    idle_replays: int = 0
    is_on_stream: bool = False
    # The highest feature level that it may use.
    level: int | None = None
    # Whether it may share a call with others.
    is_payment: bool = False
    # The generation in which its position in the sequence was learnt.
    generation: str | None = None
    # Whether a gateway that may be behind is to answer all the same.
    allows_stale: bool = False

    @classmethod
    def submission(cls, body: dict[str, Any], *, was_sent: bool) -> "Request":
        request = cls("/v1/transactions", encode(body).encode())
        request.is_submission = request.is_quick = True
        request.unrefused += was_sent
        request.is_on_stream = "stream" in body
        request.is_payment = not (was_sent or request.is_on_stream or body["legs"]) and is_payment(body["txs"])
        return request

    @property
    def in_doubt(self) -> bool:
        return self.is_submission and self.unrefused > 0


class Connections:
    """What belongs to one event loop. It is closed with `life`: by its client, as its loop ends, or as garbage."""

    def __init__(self, session: aiohttp.ClientSession, gateways: int) -> None:
        self.session, self.alarms, self.process = session, Alarms(), os.getpid()
        self.batchers = [Batcher[tuple[Request, Inbox]]() for _ in range(gateways)]
        self.calls: set[asyncio.Task[None]] = set()
        self.life = self._live()
        # A loop has no hook for its end, but `asyncio.run` closes each asynchronous generator that has begun in it.
        with suppress(StopIteration):
            self.life.asend(None).send(None)

    async def _live(self) -> AsyncGenerator[None, None]:
        _open_sessions.add(self.session)
        try:
            yield
        finally:
            if self.process == os.getpid():
                for call in self.calls:
                    call.cancel()
                await asyncio.gather(*self.calls, return_exceptions=True)
                _open_sessions.discard(self.session)
                await self.session.close()

    def start(self, call: Coroutine[Any, Any, None]) -> None:
        """A call whose copies lose is left to finish, since cancelling it would close its connection."""
        task = asyncio.create_task(call)
        self.calls.add(task)
        task.add_done_callback(self.calls.discard)


class Backoff:
    """Says `until` when a request must not be sent again."""

    def __init__(self, gateways: int) -> None:
        self.until = 0.0
        self._gateways, self._faults, self._advised, self._pause = gateways, 0, 0.0, PAUSE_MIN

    def after_fault(self, advised: float) -> None:
        """The next gateway is tried at once, until all have failed."""
        self._faults, self._advised = self._faults + 1, max(self._advised, advised)
        if self._faults == self._gateways:
            self.pause(self._advised)

    def pause(self, advised: float) -> None:
        wait = max(advised, self._pause) + random.uniform(0, self._pause)
        self.until = max(self.until, time.monotonic() + wait)
        self._faults, self._advised, self._pause = 0, 0.0, min(2 * self._pause, PAUSE_MAX)


def _naming(generation: str | None) -> dict[str, str]:
    return {GENERATION: generation} if generation else {}


def segment(name: str) -> str:
    """A name as one part of a path."""
    return "%2E" * len(name) if name in (".", "..") else quote(name, safe="")


def _target(url: str, path: str) -> str | yarl.URL:
    # Escaped dots would be decoded, and then resolved as in a file's path.
    return yarl.URL(str(yarl.URL(url)).rstrip("/") + path, encoded=True) if "/%2E" in path else url + path


async def _answer(response: aiohttp.ClientResponse, url: str) -> Any:
    """The reply or the `Error`. A proxy's own answer proves nothing, as it may have passed the request on."""
    body = await response.read()
    with suppress(ValueError, KeyError, TypeError):
        reply = json.loads(body)
        if response.status != 200:
            return errors.from_body(reply["error"], response.headers.get("Retry-After", "0"))
        if isinstance(reply, dict):
            return reply
    return errors.unknown(f"{url}: {describe_answer(response, body)}")


def _share(reply: Any, number: int) -> Any:
    """One request's answer or `Error`, from the reply to a call of several."""
    try:
        outcome = reply["answers"][number]
        return outcome.get("reply") or errors.from_body(outcome["error"], "0")
    except (LookupError, AttributeError, *BROKEN) as cause:
        return errors.unknown(f"the answer cannot be read: {cause!r}")


async def _original(request: Request, answer: Any, inbox: Inbox, alarms: Alarms, siblings: int, end: float) -> Any:
    """If an answer is a replay, gives that of the copy which was applied, should that be one of those under way."""
    request.replays = int(answer.get("replayed", False))
    for _ in range(siblings):
        if not answer.get("replayed") or not (outcome := await inbox.next(alarms, end)):
            break
        if not isinstance(outcome[1], Error):
            answer = outcome[1]
            request.replays += answer.get("replayed", False)
    return answer


class Gateways:
    """All the gateways. A call begins at the one that answered last."""

    def __init__(self, urls: Sequence[str], key: str, ca: str | None, timeout: float, retry_refusals: bool) -> None:
        urls, key = [] if isinstance(urls, str) else [url.strip() for url in urls], key.lstrip("\ufeff").strip()
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError("the gateways must be a list of URLs that begin with http:// or https://")
        if not key.isascii() or not key.isprintable():
            raise ValueError("the key is not printable ASCII")
        self.timeout, self._retry_refusals = timeout, retry_refusals
        self._urls = [url.rstrip("/") for url in urls]
        self._proxies = {url: proxy_for(url) for url in self._urls}
        self._dialed = {url: {URL: quote(url, safe=":/[]")} for url in self._urls}
        # The URLs at which a gateway has said that no proxy is in between, each with the address that it led to.
        self._direct: set[tuple[str, bytes]] = set()
        self._headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
        self._tls = ssl.create_default_context(cadata=ca.lstrip("\ufeff")) if ca else None
        # Connections belong to one event loop, and a forked process has a loop of its own.
        self._connections: dict[asyncio.AbstractEventLoop, Connections] = {}
        self._preferred = random.randrange(len(urls))
        self._usual_wait = self._overloaded_until = 0.0
        # Until when each gateway counts as lost.
        self._lost_until = dict.fromkeys(self._urls, 0.0)
        self.seen = 0
        self.generation: str | None = None

    def note(self, seq: int) -> None:
        """Later queries will cover this sequence number."""
        self.seen = max(self.seen, seq)

    async def submit(self, request: Request, deadline: float) -> list[Result]:
        if len(request.body or b"") > BODY_BYTES_MAX:
            refusal = Refused("too_large", "a request holds at most 32 MiB of JSON")
            refusal.is_final = True
            raise refusal
        results = answers.results(await self.call(request, deadline))
        self.note(results[-1].seq if results else 0)
        return results

    async def call(self, request: Request, deadline: float) -> Any:
        """Sends copies of a request until one is answered, it fails for good, or the deadline comes.

        It raises the last failure, and leaves it to the caller to ask whether the request is in doubt.
        """
        connections, inbox = self._connect(), Inbox()
        sent_at: dict[int, float] = {}
        tried: set[int] = set()
        place, backoff = self._preferred, Backoff(len(self._urls))
        last: Error | None = None
        unreached: dict[int, str] = {}
        try:
            while True:
                # A copy that is most likely still connecting is heard out, if nothing else leaves a doubt.
                is_connecting = unreached and request.unrefused == len(sent_at) and sent_at.keys() <= unreached.keys()
                end = deadline + COPY_SECONDS if is_connecting and request.in_doubt else deadline
                if (now := time.monotonic()) >= end:
                    break
                chosen = self._choose(place, sent_at, tried, now)
                send_at = max(backoff.until, self._late_at(request, sent_at, chosen, now)) if sent_at else backoff.until
                if max(send_at, now) >= deadline:
                    send_at = math.inf
                if send_at <= now:
                    self._send_copy(connections, chosen, request, inbox)
                    sent_at[chosen], place = now, (chosen + 1) % len(self._urls)
                    tried.add(chosen)
                    continue
                if send_at >= deadline and not sent_at:
                    break
                outcome = await inbox.next(connections.alarms, min(send_at, end))
                if outcome is None:
                    continue
                gateway, answer = outcome
                began = sent_at.pop(gateway)
                if not isinstance(answer, Error):
                    self._preferred = gateway
                    if request.is_submission:
                        self._usual_wait += (time.monotonic() - began - self._usual_wait) / 8
                    if request.is_on_stream:
                        return await _original(request, answer, inbox, connections.alarms, len(sent_at), deadline)
                    return answer
                unreached.pop(gateway, None)
                if answer.message.startswith(CANNOT_CONNECT):
                    unreached[gateway] = answer.message
                    answer = Refused(answer.code, "; ".join(unreached.values()))
                last = answer if backoff.until < math.inf else last
                if isinstance(answer, OutcomeUnknown) or answer.code == "unavailable":
                    backoff.after_fault(answer.retry_after)
                    continue
                self._preferred = gateway
                if errors.level_asked_for(answer):
                    raise answer
                if answer.code in OVERLOAD and (self._retry_refusals or request.in_doubt):
                    backoff.pause(answer.retry_after)
                elif request.in_doubt and isinstance(answer, Refused) and not answer.is_final and not answer.fits:
                    # Sending more is useless, but a copy that is still under way may bring results.
                    backoff.until = math.inf
                else:
                    raise answer
        finally:
            inbox.is_open = False
        raise last or errors.unknown("no gateway answered in time")

    async def feed(self, first: int, generation: str | None, marks: bool) -> AsyncGenerator[list[Any], None]:
        """Batches of entries without end, from one gateway after another. It fails if all fail for the timeout."""
        deadline, place = math.inf, self._preferred
        while True:
            try:
                url = self._urls[place % len(self._urls)]
                async with aclosing(self._events(url, first, generation or self.generation, marks)) as events:
                    async for entries, position, is_caught_up in events:
                        generation = self.generation
                        # A mere heartbeat does not show that the gateway can serve the feed.
                        if is_caught_up or position > first:
                            first, deadline = position, math.inf
                        yield entries
            except Error as failure:
                deadline = min(deadline, time.monotonic() + self.timeout)
                if failure.code not in PASSING or time.monotonic() >= deadline:
                    raise
                await asyncio.sleep(max(failure.retry_after, PAUSE_MIN))
            place += 1

    async def close(self) -> None:
        if connections := self._connections.pop(asyncio.get_running_loop(), None):
            await connections.life.aclose()
        self._forget_ended_loops()

    def _forget_ended_loops(self) -> None:
        """A loop that was closed by hand could not close its sockets, which leaves that to the garbage collector."""
        for loop in list(self._connections):
            if loop.is_closed() and (ended := self._connections.pop(loop, None)) and ended.process == os.getpid():
                _open_sessions.discard(ended.session)

    def _is_lost(self, place: int, now: float) -> bool:
        return now < self._lost_until[self._urls[place]]

    def _choose(self, start: int, sent_at: dict[int, float], tried: set[int], now: float) -> int:
        """The next gateway in turn, but one that is lost only after all the others have been tried."""
        if start not in tried and not self._is_lost(start, now):
            return start
        free = [place for place in (*range(start, len(self._urls)), *range(start)) if place not in sent_at]
        return min(free, key=lambda place: place in tried or self._is_lost(place, now), default=start)

    def _late_at(self, request: Request, sent_at: dict[int, float], chosen: int, now: float) -> float:
        """When to send another copy, if those under way stay silent. Each wait is twice the one before."""
        if len(sent_at) == len(self._urls):
            return math.inf
        patience = 2 * self._usual_wait
        if not request.is_quick or now < self._overloaded_until or patience > LATE_MAX:
            patience = LATE_MAX
        elif patience < LATE_MIN:
            patience = LATE_MIN
        lateness = REDIAL_LATENESS if self._is_lost(chosen, now) else 0
        return min(sent_at.values()) + patience * ((1 << len(sent_at)) - 1) + lateness

    def _connect(self) -> Connections:
        loop = asyncio.get_running_loop()
        if loop not in self._connections:
            self._forget_ended_loops()
            connector = aiohttp.TCPConnector(ssl=self._tls or True, limit=0, limit_per_host=CONNECTIONS_MAX)
            session = aiohttp.ClientSession(connector=connector, headers=self._headers, response_class=Response)
            self._connections[loop] = Connections(session, len(self._urls))
        return self._connections[loop]

    def _send_copy(self, connections: Connections, place: int, request: Request, inbox: Inbox) -> None:
        request.unrefused += 1
        if connections.session not in _open_sessions:
            connections = self._connect()
        if not request.is_payment:
            connections.start(self._send_alone(connections.session, place, request, inbox))
        elif connections.batchers[place].add((request, inbox)):
            connections.start(self._send_batches(connections, place))

    async def _send_alone(self, session: aiohttp.ClientSession, place: int, request: Request, inbox: Inbox) -> None:
        self._deliver(place, request, inbox, *await self._exchange(session, self._urls[place], request))

    async def _send_batches(self, connections: Connections, place: int) -> None:
        for gathered in connections.batchers[place].batches():
            batch = [(request, inbox) for request, inbox in gathered if inbox.is_open]
            if len(batch) == 1:
                await self._send_alone(connections.session, place, *batch[0])
            elif batch:
                await self._send_together(connections, place, batch)

    async def _send_together(self, connections: Connections, place: int, batch: list[tuple[Request, Inbox]]) -> None:
        body = b'{"requests":[%b]}' % b",".join([request.body or b"" for request, _ in batch])
        call = Request("/v1/submissions", body)
        reply, is_proxied = await self._exchange(connections.session, self._urls[place], call)
        for number, (request, inbox) in enumerate(batch):
            if not isinstance(reply, Error):
                self._deliver(place, request, inbox, _share(reply, number), is_proxied)
            elif reply.code in BLAME_THE_CALL:
                connections.start(self._send_alone(connections.session, place, request, inbox))
            else:
                self._deliver(place, request, inbox, copy.copy(reply), is_proxied)

    def _deliver(self, place: int, request: Request, inbox: Inbox, answer: Any, is_proxied: bool) -> None:
        if isinstance(answer, Refused):
            # A proxy's copies name the same level.
            request.unrefused -= not is_proxied or errors.level_asked_for(answer) is not None
            if answer.code in OVERLOAD:
                self._overloaded_until = time.monotonic() + answer.retry_after + LATE_MAX
        inbox.put(place, answer)

    async def _exchange(self, session: aiohttp.ClientSession, url: str, request: Request) -> tuple[Any, bool]:
        """Sends a request once. Returns the answer or the `Error`, and whether a proxy may have sent it more often."""
        method, is_proxied = "GET" if request.body is None else "POST", False
        staleness = {"Keelhaul-Allow-Stale": "true"} if request.allows_stale else {}
        level = {LEVEL: str(request.level)} if request.level else {}
        try:
            async with session.request(
                method,
                _target(url, request.path),
                data=request.body,
                headers=_naming(request.generation) | self._dialed[url] | staleness | level,
                timeout=COPY_TIMEOUT,
                allow_redirects=False,
                proxy=self._proxies[url],
            ) as response:
                self._note_generation(response)
                self._lost_until[url] = 0.0
                is_proxied = self._is_proxied(url, response)
                answer = await _answer(response, url)
                request.idle_replays += not is_proxied and response.headers.get(REPLAYED) == "all"
        except BROKEN as cause:
            self._lost_until[url] = time.monotonic() + random.uniform(0, REDIAL_SPREAD)
            if isinstance(cause, NOT_SENT):
                answer = Refused("unavailable", f"{CANNOT_CONNECT}{url}: {describe_error(cause)}")
            else:
                answer = errors.unknown(f"{url} did not answer: {describe_error(cause)}")
        return answer, is_proxied

    def _is_proxied(self, url: str, response: aiohttp.ClientResponse) -> bool:
        """A gateway that closes a connection without reading the call cannot tell, so its earlier answers decide."""
        assert isinstance(response, Response)
        mark, route = response.headers.get(PROXIED), (url, response.far_end)
        if mark is not None and mark == response.connection_mark():
            mark = None
        if mark is None and GENERATION in response.headers:
            self._direct.add(route)
        return route not in self._direct if mark == "unknown" else mark is not None

    def _note_generation(self, response: aiohttp.ClientResponse) -> None:
        """Neither a refusal nor a renewal counts, as what the client has seen so far is not of that generation."""
        if response.status == 200 and not response.url.path.endswith("/v1/keys/renew"):
            self.generation = response.headers.get(GENERATION, self.generation)

    async def _events(
        self, url: str, first: int, generation: str | None, marks: bool
    ) -> AsyncGenerator[tuple[list[Any], int, bool], None]:
        """One gateway's feed, until it fails: any entries, where to go on from, and whether that is the end."""
        try:
            async with self._connect().session.get(
                f"{url}/v1/feed?from={first:d}" + ("&marks=true" if marks else ""),
                headers=_naming(generation),
                timeout=FEED_TIMEOUT,
                allow_redirects=False,
                proxy=self._proxies[url],
            ) as response:
                self._note_generation(response)
                if response.status != 200 or response.content_type == "text/html":
                    failure = await _answer(response, url)
                    # A feed changes nothing, so there is nothing to be in doubt about.
                    raise Refused("unavailable", failure.message) if isinstance(failure, OutcomeUnknown) else failure
                unfinished = b""
                async for piece in response.content.iter_any():
                    *lines, unfinished = (unfinished + piece).split(b"\n")
                    entries = []
                    for line in lines:
                        if line.startswith(b"data: "):
                            entries.append(json.loads(line.removeprefix(b"data: ")))
                            first = int(entries[-1]["seq"]) + 1
                        elif line.startswith(b": next "):
                            first = int(line.removeprefix(b": next "))
                    yield entries, first, b": caught up" in lines
                    for comment in (line[2:].decode() for line in lines if line.startswith(b": ")):
                        code, _, message = comment.partition(": ")
                        if code in PASSING | LASTING:
                            raise Refused(code, message)
        except BROKEN as cause:
            raise Refused("unavailable", f"{url} does not give the feed: {describe_error(cause)}") from cause
        raise Refused("unavailable", f"{url} ended the feed")
