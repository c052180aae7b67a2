#!/usr/bin/env python3
"""Compares the value that clerks settle in gridlocks with the most that an exact solver can.

    pip install scipy
    benchmarks/gridlocks.py target/release/keelhaul --seed 7

Dealers of uneven sizes trade at random. Each is given only a part, the *liquidity*, of what it would need if everything
settled net. Each gridlock falls due at once, on a date of its own.
The solver (HiGHS) may put any number of items in its one `settle`, and
need not prefer old ones. If it runs out of time, its upper bound is used.
"""

import random
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import date, timedelta
from itertools import product

from clerks import TODAY, Line, submit
from scipy.optimize import Bounds, LinearConstraint, milp
from venue import Venue, build, call, parser_of, scratch

CASH = 1
# Dealers, securities and instructions.
SIZES = ((6, 1, 30), (10, 3, 100), (40, 2, 200), (30, 5, 1000))
LIQUIDITIES = (0.5, 0.9, 1.0)
PARTIAL_SHARES = (0.0, 0.5)

Cell = tuple[int, int]


@dataclass
class Trade:
    seller: int
    buyer: int
    asset: int
    quantity: int
    cash_amount: int
    partial: bool

    def nets(self) -> dict[Cell, int]:
        securities = {(self.seller, self.asset): -self.quantity, (self.buyer, self.asset): self.quantity}
        return securities | {(self.buyer, CASH): -self.cash_amount, (self.seller, CASH): self.cash_amount}


class Gridlock:
    def __init__(self, first: int, size: tuple[int, int, int], liquidity: float, partial: float, draw: random.Random):
        dealers, securities, count = size
        self.accounts, self.trades = range(first, first + dealers), list[Trade]()
        while len(self.trades) < count:
            seller, buyer = draw.choices(self.accounts, [rank**-0.7 for rank in range(1, dealers + 1)], k=2)
            lots = 1 + int(draw.lognormvariate(1.6, 1.0))
            terms = (draw.randrange(securities) + 2, lots * 1000, lots * draw.randint(990, 1010))
            if seller != buyer:
                self.trades.append(Trade(seller, buyer, *terms, draw.random() < partial))
        nets: Counter[Cell] = Counter()
        for trade in self.trades:
            nets.update(trade.nets())
        self.funds = {cell: int(max(-net, 0) * liquidity) for cell, net in nets.items()}

    def lines(self, day: str) -> Iterator[Line]:
        yield {"op": "open_accounts", "first": self.accounts[0], "count": len(self.accounts), "broker": 1}
        for (account, asset), amount in self.funds.items():
            if amount:
                yield {"op": "issue", "asset": asset, "first": account, "amount": amount}
        for number, trade in enumerate(self.trades):
            yield {"op": "instruct", "ref": number, "settle_date": day, **vars(trade)}

    def one_at_a_time(self) -> int:
        """What settles whole and gross, oldest first, until nothing more can."""
        funds, waiting, value = Counter(self.funds), list(self.trades), 0
        while trade := next((it for it in waiting if all(funds[c] >= -net for c, net in it.nets().items())), None):
            waiting.remove(trade)
            funds.update(trade.nets())
            value += trade.cash_amount
        return value

    def best(self, seconds: float) -> tuple[float, bool]:
        """The most that can settle, and whether that is exact."""
        columns = [trade.nets() for trade in self.trades]
        rows = [[nets.get(cell, 0) for nets in columns] for cell in self.funds]
        found = milp(
            [-trade.cash_amount for trade in self.trades],
            constraints=LinearConstraint(rows, lb=[-amount for amount in self.funds.values()]),
            integrality=[not trade.partial for trade in self.trades],
            bounds=Bounds(0, 1),
            options={"time_limit": seconds},
        )
        return -found.mip_dual_bound, found.success


def cash_left(venue: Venue) -> Counter[int]:
    """Of the open instructions, by seller."""
    left, after = Counter[int](), ""
    while True:
        page = call(venue.gateways[0], f"/v1/instructions?limit=1000{after}", venue.keys["0"])[1]
        for instruction in page["instructions"]:
            left[instruction["seller"]] += int(instruction["cash_amount"])
        if not page.get("next"):
            return left
        after = f"&after={page['next']}"


def settle(program: str, gridlocks: list[Gridlock], seconds: float) -> Counter[int]:
    opening: list[Line] = [{"op": "set_date", "date": TODAY}, {"op": "set_feature_level", "level": 2}]
    opening.append({"op": "list_asset", "asset": CASH, "symbol": "C", "kind": "cash"})
    for asset in range(2, 2 + max(size[1] for size in SIZES)):
        terms = {"kind": "fund", "cash": CASH, "issuer": 0, "price": 10**6}
        opening.append({"op": "list_asset", "asset": asset, "symbol": "F", **terms})
    with scratch() as work, Venue(program, work) as venue:
        venue.launch("--executors", 1)
        days = [str(date.fromisoformat(TODAY) + timedelta(1 + number)) for number in range(len(gridlocks))]
        lines = (line for gridlock, day in zip(gridlocks, days, strict=True) for line in gridlock.lines(day))
        submit(venue, [*opening, *lines])
        for day in days:
            submit(venue, [{"op": "set_date", "date": day}])
            time.sleep(seconds)
        count, items, failed = (venue.clerks_total(name) for name in ("transactions", "settled", "failed"))
        print(f"{count} settles of {items} items, of which {failed} failed\n")
        return cash_left(venue)


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("program", help="a program or a commit")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--each", type=int, default=3, help="gridlocks of each kind")
    parser.add_argument("--seconds", type=float, default=1, help="between one gridlock and the next")
    parser.add_argument("--solver-seconds", type=float, default=5)
    flags = parser.parse_args()
    draw, firsts = random.Random(flags.seed), iter(range(1, 10**9, 100))
    kinds = product(SIZES, LIQUIDITIES, PARTIAL_SHARES)
    drawn = {kind: [Gridlock(next(firsts), *kind, draw) for _ in range(flags.each)] for kind in kinds}
    left = settle(build(flags.program), [gridlock for same in drawn.values() for gridlock in same], flags.seconds)
    print("| dealers | securities | instructions | liquidity | in part | one at a time | clerks | solver |")
    print("|--:" * 8 + "|")
    for (size, liquidity, partial), same in drawn.items():
        whole = sum(trade.cash_amount for gridlock in same for trade in gridlock.trades)
        settled = whole - sum(left[account] for gridlock in same for account in gridlock.accounts)
        bounds, are_exact = zip(*(gridlock.best(flags.solver_seconds) for gridlock in same), strict=True)
        values = (sum(gridlock.one_at_a_time() for gridlock in same), settled, sum(bounds))
        cells = [*size, liquidity, partial, *(f"{value / whole:.1%}" for value in values)]
        print("|", " | ".join(map(str, cells)), "|" if all(are_exact) else "or less |", flush=True)


if __name__ == "__main__":
    main()
