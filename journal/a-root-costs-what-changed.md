# A root costs what changed

**Problem.** [The first commitment](state-commitment.md) was built for dense ids, 2,000 assets and narrow accounts. On `national` each of those assumptions failed.

| what we saw | cause |
|---|---|
| One batch of the set-up took 78 s to hash. | Each new asset was inserted into a sorted array. |
| The hashes of a million random ids took 3.3 GiB. Those of a seventh of the book took 7.1, for a state of 4.8. | Each level had blocks of 8 nodes, 1 KiB, so an account that stands alone had several to itself. |
| A root's cost followed the width of the omnibus accounts. | Their balances were copied and sorted whenever they or a neighbour changed. |
| A seventh of the book took 34 s from nothing, and 1.8 s for a batch of 2 s. | One hash at a time, on one thread. |

[The root's bytes](../docs/reference/state-root.md) had to stay.

## The floor

In [16 lanes](hashing-in-lanes.md) a block takes 9 ns. At full size a changed account has four leaves in its group, and about seven nodes above them that it shares with no other change. That is 20 blocks, or 0.18 µs.
A changed balance of a wide account has a bucket of four blocks and some six splits of two, which is 0.15 µs. We put a batch of 600,000 transactions at 0.15 s.
From nothing there are 200,000,000 leaves and about 110,000,000 nodes, which is 4 s.

## What to keep of the accounts' tree

Only the last was built. The others' sizes are arithmetic, for the full book.

| option | GB | verdict |
|---|---|---|
| An array for each level | 46 | Ids come from all 32 bits. |
| The leaves too, so that no neighbour is rehashed | 6.4 more | A venue has three copies: two on the executors, and the referee's. |
| Nothing below 16 accounts | 1.1 | A change then reads and hashes 16 accounts, which about doubles a batch. |
| Only nodes that branch, each with four hashes | 3.6 | A random id takes 107 bytes. |
| **Only nodes that branch, each with the children that it has** | 3.2 | A random id takes 69 bytes, and a dense one 13. |

A node with one child is hashed with zeros on the way up, and not kept. The price is that a new neighbour changes how far an old hash is lifted, so that one must be made again. Our first version forgot this.
Every old test passed, since they open their accounts before the first root. [A test against the definition](../crates/core/state/tests/state/definition.rs), written beforehand, caught it in its third batch.

An update goes down all its paths side by side, and comes up a level at a time, 512 groups at once. That fills the lanes and overlaps the cache misses.

## One forest for all lists

Balances, assets and rules had one tree, which needed the whole sorted list at hand. Rows had another, which did not. Now [one](../crates/core/state/src/commitment/forest.rs) serves all four, and reads only a changed bucket from the state.
We thought of keeping a copy of each bucket, ready to hash. That is 600 MB for the omnibus accounts, and the state can now give any range in order.
The hash of an account's authorities is kept until one of them changes. It is flat by the format, so a change then costs all that the account has given, once a batch.

## Measured

`cargo run --release -p keelhaul-state --example root_costs BOOK ACCOUNTS BATCH SEED`. These are milliseconds of processor time on two cores of a busy, shared AMD EPYC.
Old and new ran in turn on three seeds, with five batches each, and gave the same roots. The old one also has the old layout of the state.

| book | from nothing: old | new | a batch: old | new | MiB of hashes: old | new |
|---|---|---|---|---|---|---|
| `plain`, 3,000,000 accounts, batches of 160,000 | 731-947 | 231-454 | 157-215 | 46-64 | 30 | 52-67 |
| 1,000,000 random ids, batches of 600,000 | 7,120-12,330 | 378-428 | 1,500-1,990 | 205-228 | 3,350 | 120 |
| `national`, 3,000,000 | 3,370-5,120 | 826-862 | 517-1,050 | 109-174 | 1,220 | 190-248 |
| its set-up, cut into batches, in all (one run) | 81,600 | 1,450 | | | | |
| `national`, 200,000,000 (one run, on nine cores) | | 35,000 | | 463-539 | | 3,975 |

At full size that was 5.6 s and 0.12 s of wall time. So hashing 300,000 transactions a second takes a quarter of a core for each copy of the state. The state took 10.1 GiB, and so 14 with its hashes.
Memory is the growth of the process, with what its allocator had not yet given back. **A dense book's hashes take more than they did.**

Each part by itself, on `national` with 10,000,000 accounts, by taking it out of the new design. The three seeds ran in turn.

| | from nothing | a batch |
|---|---|---|
| all of it | 2,570-2,890 | 203-368 |
| without lanes | 5,640-6,670 | 721-1,120 |
| without fetching accounts and buckets ahead | 2,680-3,450 | 334-543 |

## What is left

A batch is three times its floor, and a tree from nothing nine times. The profile is flat: 22% is compression, 20% encodes leaves, 14% walks the tree, and most of the rest finds accounts and balances.

Each account with a random id adds about 70 bytes of hashes, and one among dense ids 13.

## Wrong guesses

- *Finding each account once, and not three times, will take a fifth off a tree from nothing.* At a seventh it took 5.3 to 6.3 s, against 5.5 to 7.5, and a batch 299 to 452 ms against 359 to 465. That is within the noise. We kept it, and the tables are from before it.
- *Hashing a book once shows what loading it costs.* Our first benchmark did that, and took 7 s where a venue took minutes. The first root got its assets in order, so only the second met the insertions.
