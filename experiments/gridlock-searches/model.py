#!/usr/bin/env python3
"""A model of the clerk's search, to compare ways of choosing which supplier to add and which debtor to cut.

    PYTHONPATH=benchmarks experiments/gridlock-searches/model.py

It prints the value that each settles, as a share of the solver's, in the gridlocks of benchmarks/gridlocks.py.
"""

import random
from collections import Counter, defaultdict
from functools import partial
from itertools import product

from gridlocks import Cell, Gridlock

ITEMS_MAX, CUTS_MAX, CANDIDATES, ROUNDS_MAX = 256, 8, 16, 6
# A part that is less than this of the whole instruction is not settled.
LEAST_PART = 0.02


class Model:
    def __init__(self, gridlock: Gridlock, adding: str, cutting: str, seeing: str):
        self.adding, self.cutting = adding, cutting
        # Searches see the instructions up to this one.
        self.horizon = len(gridlock.trades) if seeing == "all" else 0
        self.funds = defaultdict[Cell, float](float, gridlock.funds)
        self.nets = [trade.nets() for trade in gridlock.trades]
        self.trades, self.left = gridlock.trades, [1.0] * len(gridlock.trades)
        self.suppliers = defaultdict[Cell, list[int]](list)
        for number, nets in enumerate(self.nets):
            for cell in (cell for cell, net in nets.items() if net > 0):
                self.suppliers[cell].append(number)

    def search(self, seed: int) -> dict[int, float]:
        slack, chosen, cuts = self.funds.copy(), dict[int, float](), Counter[int]()
        overdrawn, debtors = list[Cell](), defaultdict[Cell, list[int]](list)

        def set_share(number: int, share: float) -> None:
            for cell, net in self.nets[number].items():
                slack[cell] += net * (share - chosen.get(number, 0))
                overdrawn.append(cell)
                if net < 0 and number not in chosen:
                    debtors[cell].append(number)
            chosen[number] = share

        def harm(number: int, share: float) -> float:
            """By how much the overdrafts would grow."""
            changes = ((slack[cell], net * (share - chosen.get(number, 0))) for cell, net in self.nets[number].items())
            return sum(max(-before - change, 0) - max(-before, 0) for before, change in changes)

        def after_cut(number: int, cell: Cell) -> float:
            share = chosen[number] - slack[cell] / self.nets[number][cell]
            return share if self.trades[number].partial and cuts[number] < CUTS_MAX and share > LEAST_PART else 0

        def cost_of_cut(number: int, cell: Cell) -> float:
            share = after_cut(number, cell)
            freed = (share - chosen[number]) * self.nets[number][cell]
            relief = min(freed, -slack[cell])
            costs = {"last": 0, "best fit": abs(freed + slack[cell]), "least harm": harm(number, share)}
            return costs.get(self.cutting, (harm(number, share) + relief) / relief)

        set_share(seed, self.left[seed])
        while overdrawn:
            cell = overdrawn[-1]
            if slack[cell] > -1e-3:
                overdrawn.pop()
                continue
            may_grow = chosen[seed] and sum(map(bool, chosen.values())) < ITEMS_MAX
            visible = (it for it in self.suppliers[cell] if it <= self.horizon)
            if unseen := may_grow and [it for it in visible if self.left[it] and it not in chosen]:
                candidates = unseen[: 1 if self.adding == "oldest" else CANDIDATES]
                best = min(candidates, key=lambda it: harm(it, self.left[it]))
                set_share(best, self.left[best])
            else:
                live = [it for it in reversed(debtors[cell]) if chosen[it] and it != seed][:CANDIDATES]
                worst = min(live or [seed], key=partial(cost_of_cut, cell=cell))
                set_share(worst, after_cut(worst, cell))
                cuts[worst] += 1
        return {number: share for number, share in chosen.items() if share}

    def value(self) -> float:
        for _ in range(ROUNDS_MAX):
            before = list(self.left)
            for seed in range(len(self.left)):
                self.horizon = max(self.horizon, seed)
                for number, share in self.search(seed).items() if self.left[seed] else ():
                    self.left[number] -= share
                    for cell, net in self.nets[number].items():
                        self.funds[cell] += net * share
                self.funds.update({cell: 0 for cell, amount in self.funds.items() if amount < 0})
            if self.left == before:
                break
        return sum(trade.cash_amount * (1 - left) for trade, left in zip(self.trades, self.left, strict=True))


def main() -> None:
    draw = random.Random(100)
    kinds = list(product(((6, 1, 30), (10, 3, 100), (40, 2, 200)), (0.5, 0.9), (0.0, 0.5)))
    drawn = [[Gridlock(1, *kind, draw) for _ in range(2)] for kind in kinds]
    bests = [sum(gridlock.best(1)[0] for gridlock in same) for same in drawn]
    print(f"{'':<36}", *(f"{size[2]}/{liquidity}/{partial}".rjust(12) for size, liquidity, partial in kinds))
    cuttings = ("last", "best fit", "least harm", "harm for relief")
    for ways in [("oldest", "harm for relief", "tried"), *product(("oldest", "least harm"), cuttings, ["all"])]:
        values = (sum(Model(gridlock, *ways).value() for gridlock in same) for same in drawn)
        shares = [value / best for value, best in zip(values, bests, strict=True)]
        print(f"{', '.join(ways):<36}", *(f"{it:12.1%}" for it in (*shares, sum(shares) / len(shares))), flush=True)


if __name__ == "__main__":
    main()
