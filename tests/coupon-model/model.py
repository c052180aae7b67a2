#!/usr/bin/env python3
"""One bond at level 4, with two holders. Anybody may send any operation at any time, any number of times.

`owed` is the checker's: who held the bond at each close, once the cycle or call that had begun by then has ended.
"""

from collections import deque, namedtuple

DATES, UNITS_MAX = (2, 3, 5), 3
State = namedtuple("State", "date due held is_struck event has_cash owed settled")


def search(name, start, steps, fault, must_hold, is_goal):
    """Visits every state, breadth first. From each, some state that `is_goal` must still be within reach."""
    paths, queue, before = {start: ()}, deque([start]), {}
    while queue:
        state = queue.popleft()
        if why := fault(state):
            print(f"{name}: {why}, after {', '.join(paths[state])}")
            assert not must_hold
            return
        for label, after in steps(state):
            before.setdefault(after, []).append(state)
            if after not in paths:
                paths[after] = (*paths[state], label)
                queue.append(after)
    live = set(filter(is_goal, paths))
    queue = deque(live)
    while queue:
        fresh = set(before.get(queue.popleft(), ())) - live
        live |= fresh
        queue.extend(fresh)
    if stuck := [state for state in paths if state not in live]:
        print(f"{name}: stuck after {', '.join(paths[stuck[0]])}")
        assert not must_hold
        return
    print(f"{name}: holds in all {len(paths)} states")
    assert must_hold


def filled(held):
    return held[0], held[1] + 1


def called(held):
    return tuple(it - it // 2 for it in held)


def check(name, must_hold, flaw=None):
    def steps(it):
        is_due = it.due is not None and it.due <= it.date

        def is_open(op):
            return it.due is not None and (not is_due or flaw == op) and it.event != "call"

        has_room = sum(it.held) + it.is_struck < UNITS_MAX
        for date in range(it.date + 1, DATES[-1] + 2):
            close = filled(it.held) if it.is_struck else called(it.held) if it.event == "call" else it.held
            owed = tuple((day, close) for day in DATES if it.date < day <= date)
            yield f"set_date {date}", it._replace(date=date, owed=it.owed + owed)
        yield "cash moves", it._replace(has_cash=not it.has_cash)
        if is_open("transfer") and it.held[0]:
            yield "transfer", it._replace(held=(it.held[0] - 1, it.held[1] + 1))
        if is_open("issue") and has_room and not it.is_struck:
            yield "issue", it._replace(held=(it.held[0] + 1, it.held[1]))
        if is_open("strike") and has_room and not it.is_struck:
            yield "strike", it._replace(is_struck=True)
        if it.is_struck and not (is_due and flaw == "fill"):
            yield "fill_orders", it._replace(is_struck=False, held=filled(it.held))
        is_idle = not (it.event or it.is_struck)
        for kind in ("call", "extra"):
            if is_open(kind) and is_idle:
                yield f"declare {kind}", it._replace(event=kind)
        if it.event:
            yield "pay_holders", it._replace(event=None, held=called(it.held) if it.event == "call" else it.held)
        for place, day in enumerate(DATES):
            if day != it.due and flaw != "date":
                continue
            due = (*DATES, None)[place + 1]
            if day <= it.date and is_idle and it.has_cash:
                yield f"coupon {day}", it._replace(due=due, event="coupon", settled=(*it.settled, (day, it.held)))
            if due or day <= it.date and is_idle:
                yield f"coupon {day} outside", it._replace(due=due, settled=(*it.settled, (day, None)))

    def fault(it):
        if tuple(day for day, _ in it.settled) != DATES[: len(it.settled)]:
            return "a date is settled twice or skipped"
        return any(held not in (None, dict(it.owed).get(day)) for day, held in it.settled) and "wrong holders are paid"

    def paid_inside(it):
        return ((label, after) for label, after in steps(it) if "outside" not in label)

    start = State(0, DATES[0], (2, 0), False, None, True, (), ())
    if must_hold:
        search(f"{name}, also paid outside", start, steps, fault, True, lambda it: it.due is None)
    search(name, start, paid_inside, fault, must_hold, lambda it: it.due is None)


check("the design", True)
check("without the check of the date", False, "date")
for op in ("transfer", "issue", "strike", "call"):
    check(f"with {op} while due", False, op)
check("with fills suspended too", False, "fill")
