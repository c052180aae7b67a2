# Searching past removed keys

## The problem

A dry run, a runner and the leases each keep changes on top of a state. Each had its own search for the next row, which walked the state's rows and skipped those that it had removed.
So a request that removes many rows took quadratic time: [a dry run](bugs/core-dry-run-stops-both-resolvers.md) stopped both resolvers for 33 s, and [a payout](bugs/core-second-payout-stalls-a-split-book.md) a split book for 8 s.
All three listed an account's authorities in the same way. The archives' `SparseState` and the clerks' `Probe` remove rows outright, and a forecast ignores writes, so those have no tombstones.

## The options

Only the first and the last were built.

| option | a search | why not |
|---|---|---|
| tombstones, and a cache of how far each search got | passes all that was removed | The dry run had this. It helps only a search from the very same key, and joining ranges never repeats one. |
| tombstones, and skips that searches leave behind | is cheap only on average | A read would change the view, and the book is shared between threads. One search could still pass everything. |
| a copy of the owner's rows, made at the first removal | seeks once | One transfer would copy an event's ranges, which can be millions, for each batch. |
| **gaps** | seeks once | Chosen. Each removal seeks once too. |

A gap is a range of keys that has none, and it ends at a key that exists. That is a fact about the exact view, and not about the state underneath.
So it stays true while the workers write the leases' changes into that state, and is dropped once they have. This is what lets one [`KeyOverlay`](../crates/core/state/src/key_overlay.rs) serve all three.

## The numbers

Rows and authorities that a request passes in the state, in descending order, at one size and at ten times that. [The test](../crates/roles/resolver/src/overlay/growth.rs) prints them.

| request | where | before | after |
|---|---|--:|--:|
| 400 or 4,000 transfers that join ranges | dry run | 80,600; 8,006,000 | 1,598; 15,998 |
| | split book | 246,562; 5,425,188 | 3,196; 37,950 |
| 100 or 1,000 `pay_holders` that collect garbage | dry run | 6,538; 65,938 | 6,538; 65,938 |
| | split book | 6,597,019; 187,781,629 | 13,161; 132,923 |
| 100 or 1,000 moves of an account with as many authorities | dry run | 10,000; 1,000,000 | 298; 2,998 |
| | split book | 20,000; 1,976,000 | 596; 8,993 |

The seek of a removal costs the orders that were cheap: 1,000 ascending `pay_holders` that join ranges passed 5,994 rows on a split book, and now pass 9,988.
On leases it is a far read, also for a revoked authority and in a copied block. A whole book does not use the overlay. No benchmark was run.

## A dry run's limit

Its work besides rules was guessed from the accounts that it names, so a `pay_holders` of one account counted as one, though it may remove 32 rows. The overlay now counts every read, seek and write.
As with rules, a dry run is cut short only by much work *and* much time, so a pause of the machine refuses nobody.

Each pass also repeated all that work for 0.5 ms more of rules, and nothing counted the repeats. Counting them against one limit would have refused long honest dry runs.
So a pass may now spend as much on rules as on the rest, which makes the passes few, and those that are thrown away have a limit of their own. The longest pass can be twice as long for it.
