# Five million ids

**The problem.** A stream is exactly once only for one sender that keeps its order. Tried as a broker's developer would, version 0.2 paid twice for an interrupted
`submit` (347,982 of 300,000 lines), for `Idempotency-Key`, and under gRPC's stock retry policy. Two replicas on one stream paid once for two orders, and both were told `ok`.
Temporary streams were meant for this, and refused 5% of the orders that each had one.

So each request may carry an id, and the registry must recognise it again. At the close that is 80,000 ids a second, for ever, and the registry is in the memory of every resolver and archive.

## Forgetting safely

An id is a UUID of version 7, so it says when it was made. The registry takes it only from 10 s before that time until 65 s after, by the log's own clock. If that is [set back](clocks-that-jump.md#when-a-jump-is-believed-all-the-same), what was too old stays so.
After that the id can never be applied, so it can be forgotten, and `expired` is final. The promise is 60 s, and a request may be 5 s on its way. That leaves 5.5 million live ids at the close.

Whether a forgotten id *was* applied is a question for the history. Its index has a row for each id, whose key begins with the id's time, and the transactions table has the id itself.

## The table

[The experiment](../experiments/id-tables/src/main.rs) feeds three tables 150 s of the close, and copies each every 4 s, as an archive does for its checkpoints.
These are the ranges of three runs, in the thread's processor time, on a machine with a load of 70 to 85 on 32 cores.

| table | for each id | the longest bundle | the longest copy | peak memory |
|---|---|---|---|---|
| one hash table, and a queue of what to forget | 520–630 ns | 810–930 ms | 590–750 ms | 1,270–1,330 MiB |
| a hash table for each 4 s, dropped whole | 250–275 ns | 10–54 ms | 0.02 ms | 305–310 MiB |
| **sorted pages for each broker and 4 s** | 200–260 ns | 0.8–5.8 ms | 2.6–5.7 ms | 118–126 MiB |

We expected hashing to be quicker, and to pay for that in memory. But honest ids arrive nearly in order, so a sorted insert is almost an append, to a page that is in the cache.
The [pages](../crates/core/sequencing/src/paged_map.rs) were there already for the streams, and they need no canonical order to be imposed for a checkpoint. An entry is the last 12 bytes of the id and 4 for its
place in the sequence. It is exact: a fingerprint of 8 bytes would have been smaller, but would one day take a new payment for a repeat.

A broker that scatters its ids over the whole minute makes each cost 1.2 to 1.3 µs, where the hash tables stay at 0.5. It causes no stall, and no more memory.

**Not built: decisions in the blocks.** If blocks said which requests were repeats, archives and checkpoints would need no table, and a resolver could rebuild its own from the last minute of history.
That would save each archive about 90 MB at the close. But a resolver could then not start without reading some five million requests, from the store if the venue had been idle,
and a recovery would need the same. We kept the rule that a checkpoint holds all that is needed to go on, and did not measure the other.

## Sharing the room

There is room for 14 million ids. A broker may hold only as many as there is room left for, which is the *dynamic threshold* of switches' buffers. Five brokers who took all they could before the close left too little for a large honest one,
so each is also assured of 1.5 million, up to 22 million in all. That costs up to 130 MB more under such an attack, by calculation. We first allowed four times as many as there was room left for, in 12 million.
A test showed that five greedy brokers who filled the room together with the honest ones had the largest honest one refused. With the present figures one greedy broker never does that, nor do five that begin during the close.

Five that fill the room *before* an idle venue's close begins leave it about 2.4 million ids, so its largest brokers are refused until the others' ids are forgotten, a minute later at most. Curing that would take more memory than a node has.

## Answering a repeat

Version 0.2 asked an archive about every repeat, in two ways: one for the archive's own files, and one for the store that could only say `already_applied`. Ids would have made a third.
Now the resolver keeps 32 MiB of the latest requests and results, compares a repeat itself, and sends the answer with its bundle's. That is what makes [a second copy](a-late-request-goes-twice.md) as quick as the first.
For anything older the gateway has one search, for ids and streams alike: where is the original, and what are its entries? The archive's lookup of a stream's range and its cache went.

We first left the bound on such searches as it was, at 1,024 for each broker. Then a run with admission switched off made 1.4 million of them in two minutes, and an archive grew to 1,518 MiB.
Each answer holds whole bundles, and under overload those are large. All brokers together now have 2,048 at a gateway.

## What a refusal can promise

We wanted a 429 to mean "this id is not applied". But the first copy may be on its way through another gateway, and only the log could know. To ask it about every refused request would double an overload.
So a refusal speaks for its own copy, and only results, `id_conflict` and `expired` speak for the id. Refusals that can last, as for a backlog or a lost majority, do look first whether the request is a repeat.

## On real processes

These are single runs of `plain` with 3,000,000 accounts, on one machine with a load of 60 to 90 from other work. So the waits say little, and the targets for them are not shown.

| transactions a second | live ids at the end | resolvers, at their peak | archives | the archive that writes the history | refused | p50, p99 |
|---|---|---|---|---|---|---|
| 80,000, for 85 s | 4.7 million | 537 MiB | 552 MiB | 790 MiB | 0.24% | 7 ms, 139 ms |
| 299,000, for 80 s | 4.4 million | 641 MiB | 695 MiB | 997 MiB | none | 23 ms, 72 ms |

Some requests held several transactions, so there were fewer ids than the 5.5 million of the experiment. A full table would add about 150 MiB to each, which at the second rate would take one archive past 1 GiB.
Ids are not in a batch, so the ledger's bytes are what they were.

[Each role's memory with an id for every transaction, and the ledger's bytes](background-work.md#at-full-size), were measured later.
