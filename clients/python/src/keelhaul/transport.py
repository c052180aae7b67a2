"""Carrying bytes to one gateway and back: with blocking sockets, or with asyncio.

All the client's logic is written once, as coroutines. On a `BlockingTransport` they never suspend, so the blocking
client runs them to their end without an event loop.
"""

import asyncio
import selectors
import ssl
import threading
import time
from collections.abc import AsyncGenerator, Awaitable
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import Protocol, TypeVar
from urllib.parse import urlsplit

IDLE_CONNECTIONS_MAX = 16
PIECE_BYTES = 1 << 16

T = TypeVar("T")
# What an exchange raises if the connection breaks, times out, or does not speak HTTP.
BROKEN = (OSError, HTTPException, EOFError, ValueError, asyncio.LimitOverrunError)


class Connection(Protocol):
    """One connection. No wait in it lasts longer than the timeout that it was handed out with."""

    async def send(self, path: str, key: str, body: bytes | None) -> int:
        """Sends a GET, or with a body a POST, and returns the answer's status."""

    def pieces(self) -> AsyncGenerator[bytes, None]:
        """The answer's body, as it comes."""

    def is_reusable(self, timeout: float) -> bool:
        """Whether it is still open and idle. If so, it takes a new timeout."""

    def close(self) -> None: ...


class Transport:
    """One gateway's address, and the idle connections to it."""

    def __init__(self, url: str, ca: str | None) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ValueError(f"{url!r} is not an http or https URL")
        self.url, self._host = url, parts.hostname
        self._tls = ssl.create_default_context(cadata=ca) if parts.scheme == "https" else None
        self._port = parts.port or (443 if self._tls else 80)
        self._idle: list[Connection] = []
        self._lock = threading.Lock()

    async def connection(self, timeout: float) -> Connection:
        """An idle connection, or else a new one. Using one that was closed would raise a needless doubt."""
        with self._lock:
            while self._idle:
                connection = self._idle.pop()
                if connection.is_reusable(timeout):
                    return connection
                connection.close()
        return await self._connect(timeout)

    def keep(self, connection: Connection) -> None:
        with self._lock:
            if len(self._idle) < IDLE_CONNECTIONS_MAX:
                self._idle.append(connection)
            else:
                connection.close()

    def close(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop().close()

    async def _connect(self, timeout: float) -> Connection:
        raise NotImplementedError

    @staticmethod
    async def sleep(seconds: float) -> None:
        raise NotImplementedError


class BlockingTransport(Transport):
    async def _connect(self, timeout: float) -> Connection:
        if self._tls:
            http: HTTPConnection = HTTPSConnection(self._host, self._port, timeout=timeout, context=self._tls)
        else:
            http = HTTPConnection(self._host, self._port, timeout=timeout)
        try:
            http.connect()
        except OSError:
            http.close()
            raise
        return _BlockingConnection(http)

    @staticmethod
    async def sleep(seconds: float) -> None:
        time.sleep(seconds)


class _BlockingConnection:
    def __init__(self, http: HTTPConnection) -> None:
        self._http = http

    async def send(self, path: str, key: str, body: bytes | None) -> int:
        self._http.request("GET" if body is None else "POST", path, body, {"Authorization": f"Bearer {key}"})
        self._response = self._http.getresponse()
        return self._response.status

    async def pieces(self) -> AsyncGenerator[bytes, None]:
        while piece := self._response.read1(PIECE_BYTES):
            yield piece
        self._response.close()

    def is_reusable(self, timeout: float) -> bool:
        if not self._http.sock:
            return False
        self._http.sock.settimeout(timeout)
        # An idle connection has nothing to read unless it was closed.
        with selectors.DefaultSelector() as selector:
            selector.register(self._http.sock, selectors.EVENT_READ)
            return not selector.select(0)

    def close(self) -> None:
        self._http.close()


async def _within(seconds: float, step: Awaitable[T]) -> T:
    """As `asyncio.wait_for`, which before Python 3.12 can swallow its caller's cancellation."""
    task = asyncio.ensure_future(step)
    try:
        finished, _ = await asyncio.wait([task], timeout=seconds)
    finally:
        task.cancel()
    if not finished:
        raise TimeoutError(f"nothing came for {seconds} s")
    return task.result()


class AsyncioTransport(Transport):
    async def _connect(self, timeout: float) -> Connection:
        opening = asyncio.open_connection(self._host, self._port, ssl=self._tls)
        return _AsyncioConnection(urlsplit(self.url).netloc, *await _within(timeout, opening), timeout)

    @staticmethod
    async def sleep(seconds: float) -> None:
        await asyncio.sleep(seconds)


class _AsyncioConnection:
    """As much of HTTP/1.1 as a gateway speaks. The standard library has no client for asyncio."""

    def __init__(self, host: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, timeout: float) -> None:
        self._host, self._reader, self._writer, self._timeout = host, reader, writer, timeout
        self._headers: dict[str, str] = {}

    async def _in_time(self, step: Awaitable[T]) -> T:
        return await _within(self._timeout, step)

    async def send(self, path: str, key: str, body: bytes | None) -> int:
        head = f"{'GET' if body is None else 'POST'} {path} HTTP/1.1\r\nHost: {self._host}\r\n"
        head += f"Authorization: Bearer {key}\r\nContent-Length: {len(body or b'')}\r\n\r\n"
        self._writer.write(head.encode() + (body or b""))
        await self._in_time(self._writer.drain())
        status, *lines = (await self._in_time(self._reader.readuntil(b"\r\n\r\n"))).decode().lower().split("\r\n")
        self._headers = {name: value.strip() for name, _, value in (line.partition(":") for line in lines)}
        return int(status.partition(" ")[2][:3])

    async def pieces(self) -> AsyncGenerator[bytes, None]:
        if self._headers.get("transfer-encoding") != "chunked":
            yield await self._in_time(self._reader.readexactly(int(self._headers.get("content-length", ""))))
            return
        size = None
        while size != 0:
            size = int(await self._in_time(self._reader.readuntil(b"\r\n")), 16)
            yield (await self._in_time(self._reader.readexactly(size + 2)))[:size]

    def is_reusable(self, timeout: float) -> bool:
        self._timeout = timeout
        is_closed = self._reader.at_eof() or self._writer.is_closing()
        return not is_closed and self._headers.get("connection") != "close"

    def close(self) -> None:
        # An orderly close of TLS would need the event loop, and the gateway, to go on running.
        self._writer.transport.abort()
