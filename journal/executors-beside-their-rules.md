# What executors do beside their rules

## The problem

Of the executors' 18 µs for a transaction of `national`, 7.7 were outside any call to a rule. The aim was half of that.

## The floor, and what was reached

These are µs a transaction, for two shards of two copies each, from one profile of each version on a crowded machine, without link-time optimization. The later run confirmed only 153,000 a second, so its batches were smaller, and hashing them cost more for each.

| | before | after | the least | why |
|---|--:|--:|--:|---|
| folding, with the helpers' waking | 2.5 | 1.2 | 0.3 | A batch of 600,000 gives a shard 520,000 distinct balances and 108,000 authorities, at four overlapped misses of 10 ns and a sort. |
| hashing | 2.2 | 2.3 | 0.7 | Compressing takes 0.4, and the rest is about 16 lines for each group of accounts. |
| views, planning and packing traces | 1.5 | 1.2 | 0.3 | A quarter of a call, at about 1 µs with warm caches |
| decoding chunks and deltas | 0.6 | 0.6 | 0.2 | |
| sockets, the loop and all else | 0.8 | 1.0 | 0.4 | some 2,500 messages a second |
| | 7.7 | 6.3 | 1.9 | |

The floors are estimates. With the gain in hashing that the next table shows, it would be about 5.7. **So a quarter went, and not half.**

## Each change by itself

[A small program](../experiments/surges-and-folds/README.md) gives one shard of 30,000,000 accounts six batches of 600,000 transactions, and flushes the caches between deltas. These are milliseconds for a batch on a busy machine, of which 150 make a microsecond above. All ways gave the same roots.

| folding | | |
|---|--:|---|
| all writes together, by way of the tables that executing uses | 309 to 369 | as before |
| balances by themselves | 150 to 257 | now in `State::apply_all`, for all its callers |
| **balances once a batch, sorted and without repeats** | 114 to 169 | now, while nobody reads the shard |
| the same, and each partition hashed at once | 112 to 197 | Hashing took no less. |

| hashing, in two runs side by side | |
|---|--:|
| before | 244 to 417, and 333 in the mean |
| one search for a group, the next groups fetched meanwhile, and copies of constant size | 239 to 279, and 254 |

Link-time optimization may have inlined some of those copies already, so a release may gain less.

**Deferring costs** up to 32 MB, and by our reckoning a batch's root comes a sixth of a second later in the burst. The first fetch after a quiet spell sees balances up to a batch old, which can only cause a re-run. A clerk's first survey is answered only once they are set.
Either one ends the deferring for 2,000,000 writes, so a shard that is read works as before.

## Wrong guesses, and what was not built

- *Setting and hashing a partition together will share their cache misses.* [We had reckoned](executors-that-sleep.md#deltas) on 0.5 µs. But three of a group's four accounts have not changed, so they miss anyway. It would also have a background thread hold the lock that readers need.
- *Packing traces on the thread that made them will save 0.3 µs.* It saved about 0.1. The encoding costs more than the copies did.
- **Keeping the leaves of active groups** would save about 95 ms of a batch. At full size it needs 1.4 GB for each copy, and payments that are drawn from the whole book would flush it.

## The resolvers' share

Both together spend 1.6 µs on rules that ran elsewhere: 0.46 to decode and validate traces, 0.40 to fill chunks, 0.28 to charge their time, 0.23 to cut them, and the rest on debts and messages. Only the chunks that went twice were saved.
The largest single waste is 0.12, as one transaction that fails has its chunk's traces decoded again. To avoid that would change what a hostile broker is charged, so we left it.

## What stands in the way

No part is large any more. Of hashing's time before these changes, 45% found and encoded leaves, 29% was the tree above them, and 24% wide accounts. Two copies must each do all that every 2 s, so longer batches are the only large lever.
A call's planning takes about 3 µs, spread over the asset, the module and the chunk's maps. We take those for cache misses, but this machine has no counters to show it.
