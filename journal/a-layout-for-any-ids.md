# A layout for any ids

## The problem

[One cache line an account](state-layout.md) suits dense ids and a few thousand assets. On a seventh of `national` it took 4.7 GiB, and one step of loading stood still for 196 to 600 ms.
An account with a random id took 2,003 bytes against 68. A wide account and the catalog had to be sorted to be read. The full book has to fit a resolver of 16 GiB.

**All times here come from a shared virtual machine whose 32 cores had a load of 40 to 150.** The same program varied by up to a factor of two within minutes. Sizes and counts are exact. Of the times, believe only large ratios.

## The floor

[Two runs over 4 GiB](../experiments/cache-misses/misses.c) gave:

| | huge pages | small pages |
|---|---|---|
| a miss that the next depends on, ns | 328, 304 | 537, 483 |
| one of 64 prefetched together, ns | 15, 9 | 52, 45 |
| the first touch of 2 MiB, ms | 7.0, 7.4 | 1.0, 1.1 |

The small pages came second, and probably got memory that the host had just backed. So depth is cheap if it is prefetched, and one forgotten prefetch costs thirty others. Huge pages are needed, but the executing thread must not touch them first.
A transaction of `national` reaches about 16 pages in the layout that we chose, which is 150 to 250 ns. The bare records and balances are 6.8 GB.

## The options

Only the last was built. The others' sizes are arithmetic.

| layout | the full book, GB | against |
|---|---|---|
| slots of 64 bytes, packed under a bitmap | 14, and 17 once active accounts spill | no room for the rest of a resolver |
| a hash table of slots of 32 bytes, with an ordered set of ids | 13 | Neighbours are scattered, and the root, loading and payouts all go by neighbours. |
| slots of 32 bytes with two balances | 11 | Every account that trades has more, so it saves no miss and adds a case. |
| a hash table for wide accounts, with an ordered set of assets | 0.7 more | It might save 50 ns a transaction, but a page or a root pays a miss for each balance. |
| **slots of 16 bytes in a trie, and one kind of B+-tree for balances, authorities and rows** | 10.7, measured | four misses where there were two, and our own allocator |

[The state in memory](../crates/core/state/README.md#the-state-in-memory) describes it. The general allocator would have spared us much `unsafe` code, but it cannot be made to touch huge pages ahead, nor free a partition without visiting every account.

## What came of it

The examples `book_costs` and `id_costs` gave these. Three figures are three runs in turn, each the median step of 256 transactions.

| | before | after |
|---|---|---|
| 200,000,000 accounts without rules: memory; loading | not run | 10,251 MiB; 73 s, and 4 to pack |
| there, ns to execute; to pack | | 581; 78 (means of one run) |
| 30,000,000 accounts, MiB | 4,714 | 1,813 |
| there, the longest step of loading, ms | 24 to 600 | 9 to 23 |
| there, ns to execute | 792, 710, 476 | 898, 492, 828 |
| there, ns to pack | 230, 202, 163 | 196, 112, 174 |
| bytes an account: dense; every tenth id | 68; 685 | 57; 56 |
| the same for 2,000,000 random ids; for 10,000,000 | 2,003; not run | 87; 73 |
| `plain`, 3,000,000 accounts, ns to execute | 199, 164, 152 | **320, 355, 304** |
| `market`, likewise | 296, 316, 226 | **597, 441, 574** |
| `plain`, ns to decode and apply a write | 57, 48, 47 | **97, 126, 103** |

**So the layout buys memory, order and the end of rebuilding, and no speed.** The aim was 400 ns with the packing, and it takes 660. A small dense book costs twice what it did, which is 0.15 to 0.3 µs a transaction on a resolver's thread.

No step of traffic on the full book took over 1 ms. Of 918,000 steps of loading it flat out, 456 took over 2 ms, and the longest 8.6. That is the time of a first touch, so the loader probably outran the two touching threads. We did not tell that apart from being descheduled.

Both layouts make the same 11,932,649 writes for 3,000,000 transactions, by their checksum.

## The tuning, step by step

Each row includes those above it. These are ns to execute, three times in turn, on `national` with 6,000,000 accounts.

| | runs |
|---|---|
| the old layout | 492, 671, 691 |
| the new one, which prefetches by levels and remembers the balances' addresses | 617, 1,007, 1,042 |
| prefetches in loops of their own, and authorities' addresses | 597, 921, 878 |
| a table of recently found assets | 597, 820, 734 |
| the searches of a level in one loop | 609, 843, 718 |
| narrow accounts searched only when executing, with a vector comparison | 644, 593, 535 |
| every balance found beforehand again, without branches | 613, 750, 546 |
| rows' addresses, compaction, and one hash for all the tables of addresses | 628, 882, 789 |

The first round shows no gain at all. The steps helped only in the two slower rounds, and the last may have cost some. Most are within the noise, so they should be measured again on a quiet machine, and those that gain nothing taken out.

One gain is exact. A write to an authority, a row or an asset used to flush the coalescer. Now it goes ahead of the waiting balances, and `national` has 3.05 writes a transaction where it had 3.98, for every archive and executor too.
Resolvers must make the same blocks as 0.4's, so that begins with [the switch](one-switch-for-formats.md).

## Level 2

`level_2_costs 2000000 4000000` gave these ns to execute, three times in turn. They include marking the commitment, which was rewritten between the two.

| a step of | before | after |
|---|---|---|
| `trade` | 195, 172, 141 | 378, 337, 364 |
| `instruct` | 1,998, 1,528, 1,406 | 786, 649, 727 |
| `settle` | 5,821, 3,821, 4,643 | 1,523, 1,314, 1,621 |
| `trade`, where every account has something reserved | 3,413, 3,051, 2,766 | 1,177, 1,222, 1,434 |
| `pay_holders` | 51, 35, 45 | 104, 117, 152 |
| `order` | 1,212, 887, 1,011 | 1,326, 1,134, 1,375 |

An instructed trade is two `instruct`s and an item. It fell from 6.9 to 9.8 µs to 2.6 to 3.1. That is still eight plain trades, or six to seven with the hashing, where the aim was three.
An owner's first row and its last each resize two arrays. Hanging the rows from the account's slot would save a trie, and is the next thing to try.

## Wrong guesses

- **That misses were the whole cost.** We expected two more levels to add 30 ns. On `plain`, Callgrind counted about twice the instructions in prefetching, and several more mispredicted branches a transaction. Removing the branches won back little.
- **That arrays of exact size waste nothing.** The test of memory loaded a book one asset at a time, and took 100 bytes an account. Each account that grew left a hole that nobody needed. So arenas now compact as they grow.
- **That an emptied page may stay first in its list.** Pages that empty one after another are each first at that moment, so none would have been reused. Reading the code found that, and a test now holds it.

The state's and the engine's 91 tests later passed under AddressSanitizer (`RUSTFLAGS=-Zsanitizer=address`). That sees little inside the arena's own mappings. Miri lacks `madvise`, and with that left out it did not finish one test in 110 s.
