# How many shards, and who reads

*This entry describes version 0.1. Its choice stands, and what it calls enclosed reads is now the setting `inlined`. The setting `adaptive` is gone, since [both resolvers are active](two-active-resolvers.md).*

## The problem

An executor needs the balances that a chunk reads. The starting design had it fetch them from 8 shards of 8 copies. At 313,000 a second
of `heavy` the executors were saturated, yet their process had only 78% of the core: each sent and received some 1,500 messages a
second, at about 140 µs apiece. Fewer shards mean fewer messages, but more of the state for each executor to keep current and to hash.

## The options

Every one is a setting of the same program (`--shards N`, `--set resolver.reads=...`), so the losers stay runnable:
see [experiments/shards-and-reads](../experiments/shards-and-reads/README.md). These are single runs at `7c85972`, one after another, on 63 executors.

| | `close` at 80,000: p50, p99 | `heavy`, offered 450,000: confirmed | an executor's memory |
|---|---|---|---|
| everyone holds everything | 17.4, 53 ms | 231,919 | 285 MiB |
| 8 shards of 8 copies, fetched | 21.5, 61 ms | 277,008 | 78 MiB |
| one shard each, fetched | 28.2, 208 ms, and 1% refused | 162,333 | 50 MiB |
| **16 shards of 4 copies, enclosed** | **16.5, 35 ms** | **369,003** | 65 MiB |

An earlier pair, when the machines were quieter, gave 270,637 for the first row and 335,437 for the second.

Later all four ran side by side on 64 executors, in turn, three times, at `5f81fea`. Offered 450,000 a second of `heavy` for 4 s, they confirmed:

| | |
|---|---|
| everyone holds everything | 260,906; 261,914; 274,655 |
| 8 shards of 8 copies, fetched | 248,112; 252,634; 263,268 |
| one shard each, fetched | 152,145; 164,964; 129,273 |
| **16 shards of 4 copies, the default** | **314,494; 332,592; 333,743** |

The winner and the loser are the same. The two between them changed places, so those we cannot tell apart.

- **Everything on everyone** needs no reads, but all 64 apply and hash every write: a quarter of a core at 80,000 a second.
- **One shard each** costs a message for nearly every key. One machine had vanished, too, and its shard had no other copy, so no root could be made.
- **Enclosed** avoids the problem. The resolver has every value, fresher than any shard, and has learnt which ones each rule reads. It sends
  them with the chunk, at two messages a chunk in all. Shards then serve only the reads that nobody predicted, and the hashing, so there can be more of them.

## The wrong guess: deciding by the load

Enclosing costs the resolver's thread time, and that thread is the limit of `close`. Offered 1,200,000 a second, the cluster confirmed 806,136
with enclosed reads and 924,353 with fetched ones. So we built a first `adaptive`, which fetched from the shards while the resolver was pressed, and made it the default.

It collapsed. In a run that stepped up to 640,000 a second, the rate fell to 59,000. The resolvers had traded places. The new one had
forgotten its forecast of costs, so it cut chunks of 24 transactions, each of which fetched from 15 shards. The fetches came late and
were sent again to the resolver, which then had 17,000 messages a second, and so stayed pressed. It also cut again whatever the other's blocks overtook.

We kept the forecast, stopped cutting while blocks are at hand, and went back to `enclosed`. The same run then confirmed 535,590 at that step,
and 661,694 at the next. We did not measure the three changes apart. A seventh more at the peak is not worth a way to fall to a tenth.

The idea came back later in a safer form, which was version 0.1's `adaptive` and its default: a pressed resolver has the reads [fetched from the spare](the-resolvers-thread.md#4-reads-from-the-spare),
at one message a chunk.

## What it means

On the six workloads, with the defaults, executors hardly read from each other: `remote_reads_total` moves only when a rule reads something new.
The test suite and the simulation run with reads both inlined and fetched.
