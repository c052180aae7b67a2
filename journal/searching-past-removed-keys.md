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

Each pass also repeated all that work for 0.5 ms more of rules. A pass may now spend as much on rules as on the rest, up to 20 ms, which makes the passes few.

| limit on the other work | what came of it |
|---|---|
| 20,000,000 and 20 ms for a pass, and as much for all passes that are thrown away | Built first, and [wrong](bugs/core-dry-run-within-its-limits-is-refused.md). The guess was that few passes would never reach the second limit. But the work thrown away is about the rules' cost, and other brokers can add passes. |
| the first of those alone, with `fits` by count | Not built. It would refuse 24,000 transfers during an event, or not, by the machine's speed. |
| none | Not built. 8,000 `pay_holders` that collect garbage would hold the thread for about 0.4 s: 5,137 took 0.22 to 0.26 s. |
| **100,000,000 for a pass, by count alone** | Chosen. It is the least round number above the dearest transfers that were measured. |

One pass, in a development build on three shared cores:

| dry run | work | time |
|---|--:|--:|
| 7,900 trades | 3,200,000 | 5 to 12 ms |
| 8,000 trades during an event | 12,200,000 | 11 to 16 ms |
| 8,000 `pay_holders` of one account | 25,600,000 | 13 to 25 ms |
| 24,000 trades in groups, during an event | 36,500,000 | 38 to 50 ms |
| 40 `issue`s of 1,000 accounts, during an event | 40,000,000 | 18 to 27 ms |
| 24,992 transfers that each join two paid ranges | 87,000,000 | 97 ms |

Nothing limited the number of passes but the rules' own limit and the read's deadline. [A pass now resumes](dry-runs-that-resume.md), and the limit is 115,000,000.
