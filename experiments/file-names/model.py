#!/usr/bin/env python3
"""Searches every state of `submit` with a required name, and no record of runs. It needs only Python.

Three runs send any versions of a file under one name. Each may pause for ever at any step, which covers kills and late
requests. At any moment the user may close that name, and send what it lacks of the first version under a second.
The design that compared files is the product at 998d44d5, which ../build-commit builds.
"""

from collections import deque
from collections.abc import Iterator
from itertools import combinations_with_replacement

VERSIONS, CLOSING = ["abcd", "ab", "abcde", "axcy", "bacd"], "."
STOPPED = -1

# The stream, each run's file and position, and the lines that went under the second name.
State = tuple[str, tuple[tuple[str, int], ...], str | None]


def take(stream: str, at: int, lines: str) -> str | None:
    """The registry. A used number must have the same line."""
    used = stream[at : at + len(lines)]
    return stream + lines[len(used) :] if at <= len(stream) and lines.startswith(used) else None


def steps(state: State, pipelines: bool, closes: bool) -> Iterator[tuple[str, State]]:
    stream, runs, rest = state
    for place, (file, at) in enumerate(runs):
        for size in (1, 2) if 0 <= at < len(file) else ():
            lines = file[at : at + size]
            taken = take(stream, at, lines)
            goes_on = taken is not None or pipelines and at + size < len(file)
            run = (file, at + len(lines) if goes_on else STOPPED)
            yield f"{file} sends {lines}", (taken or stream, (*runs[:place], run, *runs[place + 1 :]), rest)
    if rest is None and VERSIONS[0].startswith(stream):
        yield "the rest gets a new name", (stream + CLOSING * closes, runs, VERSIONS[0][len(stream) :])


def fault(state: State) -> str | None:
    stream, runs, rest = state
    lines = stream.rstrip(CLOSING)
    if not any(file.startswith(lines) for file, _ in runs):
        return f"{lines} is a mixture"
    if any(at == len(file) and not lines.startswith(file) for file, at in runs):
        return "a run succeeded without its lines"
    return f"{lines} and {rest} were paid" if rest is not None and lines + rest != VERSIONS[0] else None


def search(pipelines: bool = False, closes: bool = True) -> str:
    paths: dict[State, str] = {
        ("", tuple((file, 0) for file in files), None): "/".join(files)
        for files in combinations_with_replacement(VERSIONS, 3)
    }
    queue = deque(paths)
    while queue:
        state = queue.popleft()
        if why := fault(state):
            return f"{why}, after {paths[state]}"
        for label, after in steps(state, pipelines, closes):
            if after not in paths:
                paths[after] = f"{paths[state]}, {label}"
                queue.append(after)
    return f"it holds in all {len(paths)} states"


print("The design:", search())
print("With two requests under way:", search(pipelines=True))
print("Without --close:", search(closes=False))
