# Following a shard in slices

**Problem.** We read the executor with a burst of 300,000 a second in mind, which is about 600,000 writes a second for each of two shards. None of these four was measured by itself.

1. A reply of deltas, up to a megabyte, was decoded at once, between two rules.
2. Decoded writes waited in a queue of 200,000 while the base was hashed. That is a third of a second. After it the executor's head stood still, and resolvers leave out an executor whose head lags.
3. Folding took 800 writes a turn, however long the rules between the turns were.
4. An executor that started hashed its checkpoint, and then each batch since, though all had their roots.

## Options

| option | verdict |
|---|---|
| Fold on another thread, behind a lock | A read would wait for whoever holds it. At a low priority that can be long, and on an executor of one core nothing is gained. |
| A second copy of the shard for the hasher | It doubles the memory. |
| No versions: read only the base | Reads would be as old as the hash is long. |
| **Keep deltas encoded, and read each twice** | A waiting write takes about a third of the memory. It costs a second decoding. |

A delta is now *noted* 3,000 writes at a time, which moves the head, the catalog and the versions. It is *folded* later. The versions are only a cache of the last 262,144, so the backlog can hold 2,000,000 writes with no longer chains.
A turn takes one more slice for each 200,000 that wait. So a rule waits for about a tenth of a millisecond while the executor keeps up, and about one when it is far behind.

An executor that has loaded a checkpoint passes the seals of the batches that an archive has called finished. It makes its tree once, at the last of them. Later it skips none, even when it lags, since a late vote still shows up a copy that lied.

We saw it on whole venues only with too few cores: nine, shared with other work. With 10,000,000 accounts and 50,000 a second offered, all four hashers took 1.5 µs a transaction, and the root stayed within one batch of the sequence.
A killed executor was healthy again after 16 s under that load, and after 8 s in an idle venue of 5,000,000. Both include compiling 2,000 rules. These are single runs.

## More shards, not more copies

The default was at most 16 shards, from [the time when executors fetched their reads](shards-and-reads.md), at a message for each shard. Reads now travel with the chunk, so the default is half the executors, up to the 256 partitions.
With 64 executors, each then holds 0.45 GiB of the full book and not 0.9, beside the catalog. The price is that two failures, and not four, can leave a shard with no copy. Roots then wait until another executor has adopted it.

We did not make the number follow a venue that grows. All nodes must agree on it, so a change takes a stop, and `init` only says when one would pay.
