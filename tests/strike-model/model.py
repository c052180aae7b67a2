#!/usr/bin/env python3
"""Every way in which resolvers can answer, undo and strike the requests of a short log.

    tests/strike-model/model.py [--requests 2] [--rulings 2] [--lives 2]

Each request is an entry with two transactions, so that it can be half executed. A state is the list of the transactions
that made it, so a wrong number or a missed undo shows. A life reads the log as slowly as it likes, which covers its
pause or death, and it may copy any block that another has made. Any roster may be proposed at any time. A proposal
may reach the leader at any later time, or never.

The fault is to show a state that is no prefix of what `recover` would make of the log. It exits with 0 if the design
holds, can strike and undo, and fails without each of its conditions.
crates/roles/resolver/README.md#striking-slow-requests describes the design.
"""

import argparse
import itertools
import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

FLAWS = [
    "answer without a seat",
    "answer after objecting",
    "strike without every objection",
    "strike from the earliest objection",
    "strike what stands",
    "append a stale ruling",
    "show half a request",
    "skip the undo",
    "ignore the voids of a block",
]

State = tuple[tuple[int, int], ...]


class Entry(NamedTuple):
    kind: str
    # The lives of a roster, the last entry that stands, or the entries that are struck.
    of: tuple[int, ...] = ()


class Life(NamedTuple):
    read: int = 0
    finished: int = 0
    state: State = ()
    promise: int | None = None


class World(NamedTuple):
    log: tuple[Entry, ...]
    lives: tuple[Life, ...]
    # Each has its life, its first entry, and how many rulings that life had read.
    objections: frozenset[tuple[int, int, int]] = frozenset()
    # Each block's entry, and whether it is void.
    blocks: frozenset[tuple[int, bool]] = frozenset()
    shown: frozenset[State] = frozenset()


class Rulings(NamedTuple):
    count: int
    roster: tuple[int, ...]
    stood: int
    void: frozenset[int]


def rulings(log: tuple[Entry, ...]) -> Rulings:
    roster, stood, void = (), -1, frozenset()
    for index, (kind, of) in enumerate(log):
        if kind == "roster":
            roster, stood = of, index
        elif kind == "stand":
            stood = max(stood, *of)
        elif kind == "strike":
            void |= set(of)
    return Rulings(len(log) - len(requests(log)), roster, stood, void)


def requests(log: tuple[Entry, ...]) -> list[int]:
    return [index for index, entry in enumerate(log) if entry.kind == "request"]


def is_sound(world: World) -> bool:
    void = rulings(world.log).void
    serial = tuple((index, half) for index in requests(world.log) if index not in void for half in (0, 1))
    are_blocks_right = all(is_void == (index in void) for index, is_void in world.blocks)
    return are_blocks_right and all(serial[: len(state)] == state for state in world.shown)


def subsets(items: list[int]) -> Iterator[tuple[int, ...]]:
    for size in range(1, len(items) + 1):
        yield from itertools.combinations(items, size)


def leader_steps(world: World, size: argparse.Namespace, flaw: str) -> Iterator[Entry]:
    """What may be appended next. A strike rests on what its proposer had read, which is any prefix of the log."""
    log, now = world.log, rulings(world.log)
    if len(requests(log)) < size.requests:
        yield Entry("request")
    if now.count > size.rulings:
        return
    yield from (Entry("roster", lives) for lives in subsets(list(range(size.lives))) if lives != now.roster)
    yield from (Entry("stand", (index,)) for index in [-1, *requests(log)] if requests(log))
    for read in range(len(log) + 1):
        known = rulings(log[:read])
        is_fresh = known.count == now.count or flaw == "append a stale ruling"
        heard = [
            [first for life, first, count in world.objections if (life, count) == (seated, known.count)]
            for seated in known.roster
        ]
        if flaw == "strike without every objection":
            heard = [firsts for firsts in heard if firsts]
        for firsts in itertools.product(*heard) if heard and is_fresh else ():
            first = min(firsts) if flaw == "strike from the earliest objection" else max(firsts)
            yield from (Entry("strike", some) for some in subsets([it for it in requests(log[:read]) if it >= first]))


def life_steps(world: World, number: int, flaw: str) -> Iterator[tuple[str, World]]:
    life = world.lives[number]
    known = rulings(world.log[: life.read])

    def having(life: Life, **changes: frozenset) -> World:
        return world._replace(lives=(*world.lives[:number], life, *world.lives[number + 1 :]), **changes)

    def without(void: tuple[int, ...]) -> State:
        return life.state if flaw == "skip the undo" else tuple(it for it in life.state if it[0] not in void)

    if life.read < len(world.log):
        kind, of = world.log[life.read]
        state = without(of) if kind == "strike" else life.state
        promise = life.promise if kind == "request" else None
        yield "reads" if state == life.state else "undoes", having(Life(life.read + 1, life.finished, state, promise))

    front = next((it for it in requests(world.log) if it >= life.finished), None)
    if front is None or front > life.read:
        return

    def finishing(state: State, is_void: bool) -> World:
        after = Life(max(life.read, front + 1), front + 1, state, life.promise)
        return having(after, blocks=world.blocks | {(front, is_void)}, shown=world.shown | {state})

    is_begun = (front, 0) in life.state
    whole = (*life.state, *[(front, 0)] * (not is_begun), (front, 1))
    for index, is_void in world.blocks:
        if index == front:
            undone = life.state if flaw == "ignore the voids of a block" else without((front,))
            yield "copies a block", finishing(undone if is_void else whole, is_void)
    if front == life.read:
        return

    is_seated = number in known.roster
    is_free = life.promise is None or flaw == "answer after objecting"
    if front <= known.stood or (is_free and (is_seated or flaw == "answer without a seat")):
        if front in known.void:
            yield "refuses", finishing(life.state, True)
        elif is_begun:
            yield "answers", finishing(whole, False)
        else:
            yield "begins", having(life._replace(state=(*life.state, (front, 0))))
    if is_begun and (front <= known.stood or flaw == "show half a request"):
        yield "serves a read", having(life, shown=world.shown | {life.state})
    if is_seated and life.promise is None:
        first = front if flaw == "strike what stands" else max(front, known.stood + 1)
        objections = world.objections | {(number, first, known.count)}
        yield "objects", having(life._replace(promise=first), objections=objections)


def holds(size: argparse.Namespace, flaw: str) -> bool:
    start = World((Entry("roster", (0, 1)),), (Life(read=1),) * size.lives)
    seen, queue, has_undone = {start}, deque([(start, ())]), False
    while queue:
        world, story = queue.popleft()
        if not is_sound(world):
            print(f"{flaw}: FORKS: {'; '.join(story)}")
            return False
        appended = sorted(set(leader_steps(world, size, flaw)))
        steps = [(f"{it.kind} {list(it.of)}", world._replace(log=(*world.log, it))) for it in appended]
        for number in range(size.lives):
            steps += [(f"{number} {step}", after) for step, after in life_steps(world, number, flaw)]
        for step, after in steps:
            has_undone |= step.endswith("undoes")
            if after not in seen:
                seen.add(after)
                queue.append((after, (*story, step)))
    print(f"{flaw}: holds in {len(seen):,} states; it can strike and undo: {has_undone}")
    return has_undone


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in [("requests", 2), ("rulings", 2), ("lives", 2)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    size = parser.parse_args()
    missed = [flaw for flaw in FLAWS if holds(size, flaw)]
    return 0 if holds(size, "the design") and not missed else 1


if __name__ == "__main__":
    sys.exit(main())
