"""Waiting for an outcome until a given time. A queue and a timer for each call would cost more than the rest."""

import asyncio
import math
import time
from typing import Any

TICKS_A_SECOND = 1000

# Which gateway a copy went to, and its answer or its `Error`.
Outcome = tuple[int, Any]


class Alarms:
    """Those of one event loop. All that are due in the same tick share a timer."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._due: dict[int, list[asyncio.Future[None]]] = {}

    def at(self, moment: float) -> "asyncio.Future[None]":
        alarm = self._loop.create_future()
        if moment < math.inf:
            tick = math.ceil(moment * TICKS_A_SECOND)
            if tick not in self._due:
                self._due[tick] = []
                self._loop.call_later(tick / TICKS_A_SECOND - time.monotonic(), self._ring, tick)
            self._due[tick].append(alarm)
        return alarm

    def _ring(self, tick: int) -> None:
        for alarm in self._due.pop(tick):
            if not alarm.done():
                alarm.set_result(None)


class Inbox:
    """The outcomes of one request's copies. Its caller awaits the `alarm`, which an outcome rings early."""

    __slots__ = ("alarm", "is_open", "outcomes")

    def __init__(self) -> None:
        self.outcomes: list[Outcome] = []
        self.alarm: asyncio.Future[None] | None = None
        self.is_open = True

    def put(self, gateway: int, answer: Any) -> None:
        self.outcomes.append((gateway, answer))
        if self.alarm and not self.alarm.done():
            self.alarm.set_result(None)

    async def next(self, alarms: Alarms, until: float) -> Outcome | None:
        if not self.outcomes:
            self.alarm = alarms.at(until)
            await self.alarm
        return self.outcomes.pop(0) if self.outcomes else None
