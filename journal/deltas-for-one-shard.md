# Deltas for one shard

## The problem

With 64 executors in 32 shards, the full book could not be loaded: after 415 s the venue was still `slowed down until roots catch up`. Each archive's own thread was full, with six cores idle beside it.

An archive split each range of writes for all shards at once, and kept the last 32 MiB. An executor that fell out of that cache had every range split for all 32 shards again, to take one. That slowed the others until they fell out too, each at another place.
They crawled at 40,000 transactions a second, and never met again. Any executor that returned could start it.

## Options

| option | |
|---|---|
| A larger cache | It moves the cliff. |
| The cache for those at the head, and a cut for one shard for the rest | Two mechanisms, of which one runs only in trouble. |
| **No cache: every delta is cut for its own shard** | It costs the same however far behind the executor is. |

Blocks [sort their balances into 16 groups](the-blocks-format.md). With 1, 2, 4, 8 or 16 shards a delta is a copy of some runs. With a multiple of 16 it reads only its own group, and with any even number it passes over some.
Ranges of accounts are now cut in steps of 16, not account by account, and other writes are copied rather than encoded again.

## The price

Each executor's delta now reads the writes that are in no run: rows, ranges, and flushes of under 64 balances. With an odd number of shards it reads them all. So a message with over 32 KiB of those is cut on one of three workers.
Choose a power of two for many shards.
