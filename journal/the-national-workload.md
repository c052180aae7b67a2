# A workload shaped like a country's register

## The problem

`market` has 3,000,000 accounts with the ids 1 to 3,000,000, 2,200 assets, one dealer, 200 authorities and four modules. Every table but the balances fits a
second-level cache, and every list arrives sorted. A trial of 0.4 on a depository's kind of book confirmed 0.5% of 100,000 transactions a second in time, and no
workload of ours could show that. So `national` had to exist before any work on speed.

## How it is drawn

| option | verdict |
|---|---|
| A second generator | It would repeat the arrivals, baskets, marks, amounts and eight kinds of transaction, about 450 lines, and the two would drift apart. |
| Stored ids | 800 MB for the accounts alone, in every process of the load, and a cache miss for each party. |
| **Dense numbers, turned into ids last** | Chosen. The old generator draws as ever, and asks the book who is a client and who a dealer. An id is computed from its number by a permutation of slots. |

The old workloads must not change, or earlier figures would mean nothing. `market`, `close`, `random`, `chain` and `flat` print the same bytes as 0.4's, over 30,000 transactions of one seed each.

Each parcel of 200 numbers is cut into two runs of any lengths and four loners, and each of those 6,000,000 pieces lies somewhere in its own slot of 715 ids.
So runs seldom touch, and are aligned to nothing. The assets are shuffled first, or those that trade would be neighbours.

The set-up is an iterator. `bench` runs it twice, once to hash it for its stream's name, since 29,000,000 transactions would take over a gigabyte.

## Choices that were not obvious

- **A phase's clients are drawn evenly.** In a close or a rush all deal one way. By Zipf, the busiest client would spend its cash in a hundred trades, and the phase would measure refusals for lack of funds.
- **Every omnibus account holds all 15,000 assets that trade.** Any can then be a dealer or an issuer, with no table of who holds what.
- **An omnibus account's sweep keeps its first holding.** With the clients' `keep`, the first would have moved 10^15.
- **Reads are drawn like clients.** `bench` used to read an account of a recent transaction. Half of all trades name a dealer, so a fifth of the queries would have been of accounts with 15,000 to 400,000 balances. Now 2% are.

## Wrong guesses

With omnibus accounts in runs of eight, the set-up had 26,467,115 transactions, and not the 28,000,000 that we had reckoned. Runs of five bring it within a tenth of 30,000,000.
A test counts the full book, which takes 4 s: it has 498,600,000 balances, 102,000 authorities and 199,999 rules.
