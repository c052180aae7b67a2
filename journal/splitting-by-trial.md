# Splitting the book by trial

**In `national` at 300,000 a second the two resolvers now take 8.7 µs a transaction, where they took 15.8. The aim was 8.**
Every figure is of a single run of 15 to 40 s, without link-time optimisation, on 32 cores that other work kept busy. So processor times are good to a tenth, and latencies say little.

## The problem

Eight conditions chose between a whole book and a split one, and nothing counted the switches. One of them split the book on eight cores once the thread was half full, so the whole burst ran split.
We had suspected the scheduler's spinning and wake-ups. They are 0.4 µs. The gap is the split book itself, which finds each balance twice, on two cores, and then hashes it into and out of the leases.

| both resolvers, µs a transaction | split, at 3dbb7fe2 | now |
|---|--:|--:|
| finding what transactions touch | 2.7 | 1.7 |
| executing, and decoding traces | 2.8 | 1.5 |
| committing plans on leases | 1.6 | under 0.1 |
| writing to the shards | 1.9 | under 0.1 |
| decoding and admitting requests | 1.1 | 1.0 |
| packing and publishing | 1.2 | 1.0 |
| chunks, reads and copied blocks | 1.5 | 1.0 |
| sockets and TLS | 1.8 | 1.4 |
| the rest, with wake-ups | 1.2 | 1.0 |
| **all** | **15.8** | **8.7** |

The second column's build also has the other roles' changes of the same day.

## The roofline

Each of two resolvers must execute every transaction, which takes one core 1.0 µs on this book when nothing else runs. Decoding, packing and sending its block to three archives take about 1 more. So the floor is about 4.
A split book cannot come near: its first four rows alone are 9.

## The design

[The splitter](../crates/roles/resolver/src/splitter.rs) reads only the thread's processor time and what it got done in it. A full thread brings a trial of 300 ms, and the split stays while it helps. [The internals](../docs/internals/execution.md#when-the-book-is-whole) have the thresholds.

That deleted the rate, the backlog's two thresholds, the guess that the venue is loading, and the lower thresholds on eight cores. Loading and `chain` are now just traffic whose trial fails.
Six cores and `sharded_bytes_min` stay, as bounds that an operator knows. Undoing, looking ahead, a wide credit and settling the catalog still make the book whole, because they need it so. `book_splits_total` and `book_drains_total` count.

| | resolvers, µs | the busier thread | it waited for a core |
|---|--:|--:|--:|
| split from half full | 15.8 | 1.5 | about 28% |
| never split | 9.6 | 2.5 | 20% |
| by trial, for terms of 10 s | 11.9 | 1.9 | 29% |
| **by trial, for terms that grow from 300 ms** | 8.7 | 2.2 | 34% |

The last row equalled serial execution of 13,422,236 transactions. It was split for about a twentieth of them.

## Wrong guesses

- **That the windows which fill the thread show what its traffic costs.** They are the dearest ones. By their measure the book stayed split for half of a run. Now a term is short unless the thread fills again at once.
- **That a trial which ends early has failed.** Each passing lump would then put off the help for a real overload. Only one that ends with a backlog, or with the load still there, counts.
- **That less of the thread's time means more speed.** On `chain` a split book took 0.51 µs of the thread against 0.60, and 3.3 of both resolvers against 1.8. Yet it confirmed 400,000 a second against 562,000, on five shared cores. So under a backlog the rate decides.
- **That huge pages for the heap would be a clear gain.** `keelhaul one-core` was faster with them in four pairs of four, by a tenth or more, amid noise of a third. In the burst, a resolver that was to have them showed nothing beside one that had not, but we could not confirm that it got any.

## The lists of a batch of searches

Each batch of 64 transactions made some twenty lists on the heap. In the split book's profile the allocator took about 0.5 µs under them, as each list got cold memory. They now come from [one arena for each thread](../crates/core/state/src/memory/lists.rs).
Those calls have left the profile. But the misses that the search waits for grew in their place: finding took 1.65 to 1.77 µs on a whole book afterwards, and about 1.75 before. `one-core` gained between nothing and a tenth. **So the gain is not shown.**

## `chain` and `storm`

`storm` [had a cause](bugs/looking-ahead-stopped-at-each-batch.md). For `chain` we believe that it was the split book, as the workload's state is above 64 MiB and fills the thread. On a whole book the thread takes 0.60 µs, and 0.58 at 998d44d5.
**Neither capacity was timed on a quiet machine afterwards,** and no trial ran on real threads with `chain`, since five shared cores never gave the thread 85% of one.

## What still stands in the way

- **The thread is two thirds full at 300,000 a second,** where a split book's is under half. So lumps queue for longer, and [the mean wait was once 10 to 20 ms against 3](sharing-only-when-full.md). A thread that also waits for a core for a third of the time is saturated and is not split. That run refused 4.5%, as split ones did on the same crowded machine.
- **Finding balances is 0.8 µs of the thread's 2.2.** It is all cache misses, and about half of them are in the deep trees of the widest accounts.
- **The leader fills chunks and serves queries on its thread,** for 0.4 µs, because no worker may read a whole book.
- **The rest has no peak.** The largest are admitting ids (0.3), decoding transactions (0.3), and decoding traces once more to charge for failures (0.14).
