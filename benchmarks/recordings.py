"""Reads what probe.py recorded on some machines."""

import gzip
import json
import math
import re
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]
# A reading that is due at a whole second comes a little later.
LATENESS_SECONDS = 0.5


class Span(NamedTuple):
    """In Unix time."""

    start: float
    end: float

    @property
    def seconds(self) -> float:
        return self.end - self.start

    def holds(self, reading_at: float) -> bool:
        return self.start < reading_at - LATENESS_SECONDS <= self.end


def role_of(process: str) -> str:
    return re.sub(r"-\d+$", "", process)


def rank(values: Sequence[float], share: float) -> float:
    """The least value that this share of them do not exceed."""
    return sorted(values)[max(math.ceil(share * len(values)) - 1, 0)]


class Series:
    """Numbers by name, each of which keeps its value until the next."""

    def __init__(self) -> None:
        self.points: dict[str, list[tuple[float, float]]] = defaultdict(list)

    def add(self, at: float, values: dict[str, float]) -> None:
        for name, value in values.items():
            self.points[name].append((at, value))

    def value(self, name: str, at: float) -> float:
        points = self.points.get(name, [])
        place = bisect_right(points, (at + LATENESS_SECONDS, math.inf))
        return points[max(place - 1, 0)][1] if points else 0

    def growth(self, name: str, span: Span) -> float:
        return self.value(name, span.end) - self.value(name, span.start)

    def reached(self, name: str, value: float) -> float:
        return next((at for at, seen in self.points.get(name, []) if seen >= value), math.inf)

    def histogram(self, name: str, span: Span) -> Counter[float]:
        """How many fell at or below each bound."""
        buckets = [key for key in self.points if key.startswith(name)]
        return Counter({float(key.rpartition("le=")[2]): self.growth(key, span) for key in buckets})


def quantile(histogram: Counter[float], share: float) -> float:
    """Takes the values to be spread evenly within their bucket."""
    wanted, low, below = share * histogram[math.inf], 0.0, 0
    for bound, count in sorted(histogram.items()):
        if count >= wanted and count > below:
            return low if bound == math.inf else low + (bound - low) * (wanted - below) / (count - below)
        low, below = bound, count
    return 0


@dataclass
class ThreadTime:
    """In seconds. `sleeps` counts samples."""

    process: str
    name: str
    ran: float = 0
    waited: float = 0
    sleeps: Counter[str] = field(default_factory=Counter)


def lines_of(file: Path) -> Iterator[Json]:
    """A probe that still runs has not ended its file."""
    with gzip.open(file, "rt") as lines, suppress(EOFError, json.JSONDecodeError):
        yield from map(json.loads, lines)


class Machine:
    def __init__(self, file: Path) -> None:
        self.name, self.counters = file.name.removesuffix(".watch.gz"), Series()
        self.nodes: dict[str, Series] = defaultdict(Series)
        self.thread_rows: list[tuple[float, list[list[Any]]]] = []
        self.profiles = [json.loads(it.read_text()) for it in file.parent.glob(f"{self.name}.*profile")]
        for line in lines_of(file):
            if "cores" in line:
                self.cores, self.model = line["cores"], line["model"]
            elif "node" in line:
                self.nodes[line["node"]].add(line["at"], line["metrics"])
            else:
                self.counters.add(line["at"], line["machine"])
                self.thread_rows.append((line["at"], line["threads"]))

    def threads(self, span: Span) -> list[ThreadTime]:
        found: dict[tuple[str, str], ThreadTime] = {}
        for process, tid, name, ran, waited, sleeps in (
            row for at, rows in self.thread_rows if span.holds(at) for row in rows
        ):
            thread = found.setdefault((process, tid), ThreadTime(process, name))
            thread.ran, thread.waited = thread.ran + ran / 1e6, thread.waited + waited / 1e6
            thread.sleeps.update(sleeps)
        return list(found.values())

    def processes(self, span: Span) -> dict[str, float]:
        """The seconds for which each ran."""
        spent = defaultdict[str, float](float)
        for thread in self.threads(span):
            spent[thread.process] += thread.ran
        return spent

    def profile(self, span: Span) -> Json:
        return next((it for it in self.profiles if span.start <= it["start"] < span.end), {})

    def share(self, counter: str, span: Span) -> float:
        """Of all its cores' time."""
        return self.counters.growth(counter, span) / (self.cores * span.seconds)

    def busy(self, span: Span) -> float:
        return 1 - sum(self.share(counter, span) for counter in ("idle", "iowait", "stolen"))

    def most(self, prefix: str, span: Span) -> float:
        """The largest growth among the counters of its links."""
        return max(self.counters.growth(name, span) for name in self.counters.points if name.startswith(prefix))


def read_machines(folder: Path) -> list[Machine]:
    return [Machine(file) for file in sorted(folder.rglob("*.watch.gz"))]
