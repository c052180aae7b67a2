# How much of a gridlock the clerks settle

Choosing the most valuable set of instructions whose net is covered is an integer program, and NP-hard. A clerk must answer in milliseconds, prefers the oldest, and can put only 256 items in one `settle`. So it has [a greedy search](../crates/roles/clerk/README.md#instructions), and we measured what that leaves behind.

## Against an exact solver

[`benchmarks/gridlocks.py`](../benchmarks/gridlocks.py) `--each 2 --solver-seconds 1 --seed 7` ran once on a real venue, with a seed that nothing was tuned on. Each dealer has a part of what it would need if everything settled net. Figures are shares of the instructed value. "In part" is the share of instructions that allow that, and "one at a time" settles only whole and gross. The solver is HiGHS.

| dealers | securities | instructions | liquidity | in part | one at a time | clerks | solver |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 6 | 1 | 30 | 0.5 | 0.0 | 31.8% | 46.2% | 63.4% |
| 6 | 1 | 30 | 0.5 | 0.5 | 23.9% | 54.0% | 63.6% |
| 6 | 1 | 30 | 0.9 | 0.0 | 8.6% | 83.6% | 94.0% |
| 6 | 1 | 30 | 0.9 | 0.5 | 39.5% | 90.9% | 95.1% |
| 6 | 1 | 30 | 1.0 | 0.0 | 24.9% | 100.0% | 100.0% |
| 6 | 1 | 30 | 1.0 | 0.5 | 54.5% | 100.0% | 100.0% |
| 10 | 3 | 100 | 0.5 | 0.0 | 25.3% | 53.2% | 60.3% |
| 10 | 3 | 100 | 0.5 | 0.5 | 32.6% | 56.4% | 65.0% |
| 10 | 3 | 100 | 0.9 | 0.0 | 44.3% | 66.0% | 69.1% |
| 10 | 3 | 100 | 0.9 | 0.5 | 45.3% | 76.8% | 89.5% |
| 10 | 3 | 100 | 1.0 | 0.0 | 65.8% | 100.0% | 100.0% |
| 10 | 3 | 100 | 1.0 | 0.5 | 44.1% | 100.0% | 100.0% |
| 40 | 2 | 200 | 0.5 | 0.0 | 19.0% | 33.8% | 44.8% |
| 40 | 2 | 200 | 0.5 | 0.5 | 18.0% | 57.7% | 64.4% |
| 40 | 2 | 200 | 0.9 | 0.0 | 32.3% | 54.7% | 65.6% |
| 40 | 2 | 200 | 0.9 | 0.5 | 31.9% | 77.3% | 83.8% |
| 40 | 2 | 200 | 1.0 | 0.0 | 35.9% | 100.0% | 100.0% |
| 40 | 2 | 200 | 1.0 | 0.5 | 33.0% | 100.0% | 100.0% |
| 30 | 5 | 1000 | 0.5 | 0.0 | 45.9% | 64.5% | 77.0% or less |
| 30 | 5 | 1000 | 0.5 | 0.5 | 44.5% | 72.3% | 80.3% or less |
| 30 | 5 | 1000 | 0.9 | 0.0 | 63.4% | 75.8% | 94.3% or less |
| 30 | 5 | 1000 | 0.9 | 0.5 | 60.1% | 84.8% | 95.4% |
| 30 | 5 | 1000 | 1.0 | 0.0 | 78.6% | 100.0% | 100.0% |
| 30 | 5 | 1000 | 1.0 | 0.5 | 71.8% | 100.0% | 100.0% |

Wherever everything could settle, it did, even with 1,000 instructions. Where liquidity was short, the clerks reached 73 to 96% of the solver's value, and 86% on average. On seed 1 the worst was 66%. None of the 965 `settle`s failed.

## What we tried

[A model](../experiments/gridlock-searches/model.py) of the search gave these means of the solver's value, on other gridlocks:

| which debtor is cut | adding the oldest supplier | adding the one that overdraws least |
|---|--:|--:|
| the last that was added, as we first had it | 83.4% | 81.8% |
| the one whose size fits best | 86.2% | 84.8% |
| the one that leaves the least overdrawn | 89.0% | 85.3% |
| the least harm for the relief that it brings (chosen) | **89.6%** | 85.6% |

We had expected care in choosing suppliers to pay. It lost with every kind of cut.

## Wrong guesses

**That a search need see only instructions which have failed.** With the better cut, real clerks reached 74% on seed 1, far below the model. When the model's searches were likewise kept from seeing younger instructions, it fell from 89.6 to 78.3%. Settling those singly spends liquidity that a ring could have used many times.
So a failure now shows the search the instructions that are ready behind it, within a fifth of the clerk's time. Seed 1 then gave 84%. That run also gave each gridlock its own date, where the first had all 48 fall due together, so only the model shows this change alone. When far more falls due at once, expect the lower figure.

**That half a second's rest after a part is enough.** The first run never ended. A little liquidity went round rings of divisible instructions, and after nine minutes 16,000 instructions had made 31,000 items and were still making more. A seed of the simulation then failed too, as its log never stopped growing.
Doubling the rest after each small part was not enough: three more seeds failed, as a transaction came after seconds of silence. Now a third small part in a row rests for an hour, and an eighth of what is left may always settle at once. Both clerks work the rest out from the feed, or the one that stands by would take the work that the other has put off.

## Not done

The search never swaps one member for another, and does not know a price. A set that needs more than 256 items, or more than 16 with rules at the default `cost_max`, cannot settle net at all.
