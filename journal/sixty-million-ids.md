# Sixty million ids

**The problem.** An id lives for up to 69 s, and the [room for them](five-million-ids.md) was 14.7 million. That capped a venue at about 225,000 requests a second, where the reserve should be 900,000, or 62 million ids.
A larger constant alone would not do. With 3,000 brokers a copy of the registry, which each archive makes for a checkpoint, already stopped its thread for 90 ms.

## What was tried

[The experiment](../experiments/id-tables/src/main.rs) feeds the registry 200,000 ids a second from 3,000 uneven brokers, for 150 s of their time. These are three runs in turn, in the thread's processor time, on a busy shared machine.

| | for each id | the longest copy | peak memory |
|---|---|---|---|
| one tree of all buckets, and a tree of pages in each | 475–570 ns | 86–92 ms | 319–323 MiB |
| a copy shares whole periods; brokers in a hash table; pages in a list | 300–358 ns | 3.2–3.4 ms | 353 MiB |
| **and each bucket's latest 32 ids lie beside it** | 213–245 ns | 1.6–1.7 ms | 379 MiB |

We took the second row for enough. A profile of a resolver then showed 16% of its thread in the registry, as the way to a page was five cold pointers. An id that is later than all its broker's is now judged without any.
At 900,000 a second the last row takes 281 ns and 1.45 GiB, in one run. Ids scattered over the whole minute take 1.3 µs, against 1.6.

**A wrong guess.** The longest bundle took 8 to 18 ms in all three rows. We blamed the freeing of a period, and spread that over later bundles, and the figure did not fall. It was the allocator's huge pages, which the kernel clears at first touch.
Without them, as a resolver runs, it is 1.5 and 1.9 ms at 300,000 a second. We have not measured what spreading gains by itself.

**Not built.** Hash tables for each few milliseconds need one miss for an id, but must be sorted for each checkpoint, and a broker could put all its ids in one. A fingerprint would halve the memory, and one day refuse a new payment.

From the switch on, the room is eight times 0.4's. Before it, nodes of both releases must refuse the same request.

## What else grew with brokers

- Each broker kept up to 65,536 streams, which is 6 GB for 3,000. Once all together keep 4 million, each now has room for 1,024. The history has the rest, as before.
- Forgetting half of a broker's streams removed them one by one. It is now one pass.
- Added keys were copied with the registry, and now lie in shared pages. A key's proof was hashed for every request, and its id is now remembered.

None of these three was timed.

## What remains

A checkpoint holds every live id, at about 19 bytes: 400 MB at 300,000 a second, by calculation. Dropping an old copy frees its periods at once, which took 11 ms at 900,000; only archives do that.
The first bundle after an idle minute closes all periods together. A question of `submit` with the venue's key walks every broker's runs.
