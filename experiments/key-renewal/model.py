#!/usr/bin/env python3
"""Every history of one payment, one file and one revocation through two recoveries, under several designs.

A recovery keeps any prefix of the log. Any end of that prefix may be a gap, which has its transactions and nothing
else, but for an annex if the design has one. After each recovery the clocks show any time. An id has any time, and is
fresh while the venue's time equals it. The broker resends at will, also with a new key, and makes a new id only on
`expired`. Any copy that was ever sent may arrive at any later moment, with the key that it had. One entry may be
overruled, and stay on an old leader's disk. Annexes are taken to be true. Old venues are not modelled.

Payments and keys do not affect each other, so they are explored apart. In the model of keys, a thief holds a broker's
key, and every key that he can renew it to. The venue revokes the one key of them that it knows, at any moment. The
store holds a prefix of the log, and may be put back to a shorter one, with or without a sign of that. Before the venue
approves the list of keys, it revokes again whatever it was once told is revoked.

Exits with 0 if the chosen designs have no fault, and can still pay and renew after two recoveries.
"""

import sys
from collections import deque
from collections.abc import Callable, Iterator
from typing import NamedTuple, TypeVar

TIMES, RECOVERIES, ENTRIES = range(3), 2, 5


class Entry(NamedTuple):
    kind: str
    value: int
    is_bare: bool = False


class PaymentDesign(NamedTuple):
    new_keys: bool = True
    annex: bool = True
    clock_floor: bool = False
    keeps_uncertain: bool = False
    resends_expired: bool = False


class Payments(NamedTuple):
    design: PaymentDesign
    log: tuple[Entry, ...] = ()
    time: int = 0
    generation: int = 0
    # The times of the broker's ids. The last is the one in use.
    ids: tuple[int, ...] = ()
    # Which id was sent with which key.
    copies: frozenset[tuple[int, int]] = frozenset()
    # The place and the id of the entry on an old leader's disk.
    overruled: tuple[int, int] | None = None

    def known(self, kind: str) -> list[int]:
        return [it.value for it in self.log if it.kind == kind and (self.design.annex or not it.is_bare)]

    def grown(self, kind: str, value: int) -> "Payments":
        return self._replace(log=(*self.log, Entry(kind, value)))

    def judge(self, which: int) -> str:
        made = self.ids[which]
        if Entry("id", which) in self.log:
            return "replayed"
        lost = [self.ids[it.value] for it in self.log if it.kind == "id" and it.is_bare]
        if self.design.annex and lost and min(lost) <= made <= max(lost):
            return "unavailable"
        if any(made <= floor for floor in self.known("floor")):
            return "unavailable"
        if made < self.time or any(made <= closed for closed in self.known("closed")):
            return "expired"
        return "fresh" if made == self.time else "ahead"

    def steps(self) -> Iterator[tuple[str, "Payments"]]:
        if not self.ids:
            yield from ((f"make id 0 at {time}", self._replace(ids=(time,))) for time in TIMES)
        if self.time < TIMES[-1]:
            yield "time passes", self._replace(time=self.time + 1)
        key = self.generation * self.design.new_keys
        for which in range(len(self.ids)):
            is_current = which == len(self.ids) - 1
            if not (is_current or self.design.resends_expired or (which, key) in self.copies):
                continue
            sent, verdict = self._replace(copies=self.copies | {(which, key)}), self.judge(which)
            if verdict == "fresh":
                yield f"id {which} is applied", sent.grown("id", which)
                yield f"id {which} is appended and overruled", sent._replace(overruled=(len(self.log), which))
            elif verdict == "expired" and is_current and which < 2:
                for time in TIMES:
                    replaced = sent.grown("closed", self.ids[which])._replace(ids=(*self.ids, time))
                    yield f"id {which} is expired, make id {which + 1} at {time}", replaced
        if not self.known("file"):
            yield "submit applies the file", self.grown("file", 0)
        if self.generation < RECOVERIES:
            yield from self.recoveries()

    def recoveries(self) -> Iterator[tuple[str, "Payments"]]:
        for exact, kept in cuts(self.log):
            after = bared(self.log, exact, kept)
            ends: list[tuple[Entry, ...]] = [()]
            if self.design.keeps_uncertain and self.overruled and self.overruled[0] == exact == kept:
                ends.append((Entry("id", self.overruled[1]),))
            for time in TIMES:
                floor = (Entry("floor", time),) * (self.design.clock_floor and any(it.is_bare for it in after))
                for end in ends:
                    new = self._replace(log=after + end + floor, time=time, generation=self.generation + 1)
                    step = f"recover {exact} whole, {kept - exact} bare, {len(end)} uncertain, at time {time}"
                    yield step, new._replace(overruled=None)

    def faults(self) -> list[str]:
        kinds = [it.kind for it in self.log]
        return [f"{name} pays twice" for kind, name in [("id", "an id"), ("file", "a file")] if kinds.count(kind) > 1]


class KeyDesign(NamedTuple):
    awaits_store: bool = True
    needs_approval: bool = True
    hold_outlasts_recovery: bool = True
    revokes_family: bool = True
    store_goes_back_silently: bool = False


class Keys(NamedTuple):
    """A key is known by its epoch, which is the generation that it was made in."""

    design: KeyDesign
    log: tuple[Entry, ...] = ()
    generation: int = 0
    # How many entries the store has.
    stored: int = 0
    # The generation whose recovery could not show that it had every revocation, or 0.
    hold: int = 0
    # The key whose revocation the venue was confirmed.
    confirmed: int | None = None

    def values(self, kind: str) -> list[int]:
        return [it.value for it in self.log if it.kind == kind]

    def standing(self) -> list[int]:
        revoked = self.values("revoke")
        ended = range(RECOVERIES + 1) if revoked and self.design.revokes_family else revoked
        return [key for key in [0, *self.values("renew")] if key not in ended]

    def steps(self) -> Iterator[tuple[str, "Keys"]]:
        def grown(kind: str, value: int) -> Keys:
            return self._replace(log=(*self.log, Entry(kind, value)))

        is_held = self.hold > 0 and self.hold not in self.values("approve")
        if self.stored < len(self.log):
            yield "the store takes an entry", self._replace(stored=self.stored + 1)
        for key in self.standing():
            yield f"revoke key {key}", grown("revoke", key)
            is_new = key < self.generation and self.generation not in self.values("renew")
            if is_new and not (is_held and key < self.hold):
                yield f"key {key} is renewed", grown("renew", self.generation)
        for entry in self.log[: self.stored if self.design.awaits_store else None]:
            if entry.kind == "revoke" and self.confirmed is None:
                yield "that is confirmed", self._replace(confirmed=entry.value)
        if is_held and (self.confirmed is None or self.values("revoke")):
            yield "approve", grown("approve", self.hold)
        if self.generation < RECOVERIES:
            yield from self.recoveries()

    def recoveries(self) -> Iterator[tuple[str, "Keys"]]:
        generation = self.generation + 1
        # A gap may lack its annex, and so every change of keys.
        for exact, kept in cuts(self.log):
            is_short = kept < self.stored
            for shows in {is_short, is_short and not self.design.store_goes_back_silently}:
                has_doubt = self.design.needs_approval and (shows or exact < kept)
                hold = generation if has_doubt else self.hold * self.design.hold_outlasts_recovery
                new = self._replace(log=self.log[:exact], stored=exact, generation=generation, hold=hold)
                yield f"recover {exact} of {len(self.log)} entries{', in doubt' * has_doubt}", new

    def faults(self) -> list[str]:
        return ["a revoked key works"] * (self.confirmed is not None and self.generation in self.standing())


State = TypeVar("State", Payments, Keys)


def cuts(log: tuple[Entry, ...]) -> list[tuple[int, int]]:
    """How many entries a recovery may have whole, and how many at all."""
    return [(exact, kept) for kept in range(len(log) + 1) for exact in range(kept + 1)]


def bared(log: tuple[Entry, ...], exact: int, kept: int) -> tuple[Entry, ...]:
    return log[:exact] + tuple(it._replace(is_bare=True) for it in log[exact:kept])


def explore(name: str, start: State, is_goal: Callable[[State, str], bool]) -> bool:
    """Prints the shortest story of each fault. Says whether there is none, and some step reaches the goal."""
    parents: dict[State, tuple[State, str] | None] = {start: None}
    found: dict[str, State] = {}
    queue, reaches_goal = deque([start]), False
    while queue:
        state = queue.popleft()
        found = {fault: state for fault in state.faults()} | found
        for step, after in () if state.faults() else state.steps():
            reaches_goal |= state.generation == RECOVERIES and is_goal(state, step)
            if len(after.log) <= ENTRIES and after not in parents:
                parents[after] = (state, step)
                queue.append(after)

    print(f"{name}: {len(parents)} states, {len(found)} faults", flush=True)
    for fault, state in found.items():
        story: list[str] = []
        while parent := parents[state]:
            state, story = parent[0], [parent[1], *story]
        print(f"    {fault}: {'; '.join(story)}")
    return reaches_goal and not found


def pays_after_a_gap(state: Payments, step: str) -> bool:
    return step.endswith("is applied") and any(it.is_bare for it in state.log)


def renews_after_a_hold(state: Keys, step: str) -> bool:
    return step == "key 0 is renewed" and state.hold > 0


PAYMENT_DESIGNS = {
    "new keys alone": PaymentDesign(annex=False),
    "new keys, and a floor by recover's clock": PaymentDesign(annex=False, clock_floor=True),
    "the annex alone": PaymentDesign(new_keys=False),
    "both, keeping uncertain entries": PaymentDesign(keeps_uncertain=True),
    "both, and a broker that resends an expired id under the new key": PaymentDesign(resends_expired=True),
    "both (chosen)": PaymentDesign(),
}
KEY_DESIGNS = {
    "renewal, with revocations confirmed by the log": KeyDesign(awaits_store=False),
    "renewal without approval": KeyDesign(needs_approval=False),
    "renewal, with a hold that the next recovery forgets": KeyDesign(hold_outlasts_recovery=False),
    "renewal, with revocations of one key alone": KeyDesign(revokes_family=False),
    "renewal, and a store that is put back without a sign": KeyDesign(store_goes_back_silently=True),
    "renewal (chosen)": KeyDesign(),
}
verdicts = {name: explore(name, Payments(design), pays_after_a_gap) for name, design in PAYMENT_DESIGNS.items()}
verdicts |= {name: explore(name, Keys(design), renews_after_a_hold) for name, design in KEY_DESIGNS.items()}
sys.exit(0 if verdicts["both (chosen)"] and verdicts["renewal (chosen)"] else 1)
