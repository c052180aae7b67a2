# Feature level 5

**The problem.** Two wrong payments came from a check that a command made some time before the venue acted: [a `capture` of another asset](bugs/capture-moves-another-asset.md), and [a coupon that is paid twice](bugs/track-pays-a-declared-coupon-again.md).
We looked for fixes that need no new level. Only the chosen ones were built, as each of the others fails on a case.

## The asset of an amount

| option | against |
|---|---|
| Look the item up again before each request | It narrows the gap and does not close it. |
| Put a guard before the row, in its request | A failed transaction does not stop the next, and an `atomic` holds only movements. |
| Never let a `ref` be used again | It needs a level too, and a row for each item that ever existed. |
| An `asset` in each item of a `settle` | An item has no tagged fields, so every user of its encoding would change, for parts of several assets in one row of CSV. |
| **A tagged `asset` in the three operations** | A level |

A file can be begun below level 5 and finished above it, and its applied rows must still equal the log's. The level only rises, so the rows without an asset come first. `submit` finds where they end by bisection, with repeats of single rows, which apply nothing.

## The coupon

| option | against |
|---|---|
| Have `submit` search the log for later `declare`s | One can still come between the search and the `track`. |
| Freeze the issuers until their bonds are tracked | It stops their other business, and a crash leaves them frozen. |
| Give `track` the record date that it expects | A coupon that is declared ahead can leave that date as it was. |
| **Refuse a plain `declare` of any bond** | Nothing, once there is a level |

## What it costs

A gateway asks a resolver for the level in each status until it has heard of the highest. So a venue at level 4 now pays that read, as one at a lower level always did.
[The independent check](../tests/black-box/README.md) has not been taught level 5.
