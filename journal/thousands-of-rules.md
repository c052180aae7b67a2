# Thousands of rules, and an executor's cores

## The problem

With `up`'s four executors, [`national` confirmed 0.07% in time](what-0.4-does-on-a-real-book.md), and we did not know whether the executors were why.
[A small program](../crates/core/rule-engine/examples/market_rules.rs) answered first. On a busy machine, a call took 37 µs among four modules and **594 µs among 2,000**.

Each thread kept 64 MiB of rules, and counted 300 KB for one with two pages of memory. So it held 200, dropped half whenever it was full, and interpreted the rest until they had earned another compilation.

## Options

| option | verdict |
|---|---|
| A larger cache | Not built. 2,000 memories are 256 MB and 8 TiB of addresses for each of a resolver's nine runners, and each call would clear 128 KB that no cache of the processor holds. |
| Share code between modules that differ only in custom sections | Not built. `national`'s 2,000 modules would become four, and it would no longer measure what it is for. |
| **One cache of code for the process, and one memory for each thread and size** | Chosen. A call took 33 µs among 400 modules and 31 among four, in one run. |

The metered module now imports its memory. Guard pages still give exact bounds, since only rules with the same size share one.
[A test](../crates/core/rule-engine/tests/rules/isolation.rs) calls 60 modules at random, each of which sums its whole memory before it writes, grows or traps, and holds them to the interpreter.

## An executor's cores

With `cross_check`, four executors of one thread were nearly full on `market` at 80,000 a second. `up` could have started more, but each holds the whole catalog and compiles every rule, and a venue of three machines would gain nothing.
So an executor shares a large chunk among threads. That needed a view of the state which no transaction changes: changes to the catalog are now executed once, into versions, and legs go to a scratch table.

## What it gained

`42fd373c` and `6ef6f282` took turns three times on 32 quiet cores, for 7 s each, with four executors, `cross_check`, 1,000,000 accounts, shared connections and no reads. `national` had all its assets, modules and brokers.
The second commit also has [the cheaper calls](cheaper-calls.md). We did not time the threads apart from those.

| | before | after |
|---|---|---|
| **`national` at 100,000 a second:** refused | 43%, 41%, 41% | none |
| the p99, in ms | refused | 15.4, 12.5, 14.7 |
| the executors' main and rule threads, in µs for each transaction offered | 39, which is all that they had | 25.7, 25.1, 26.1 |
| **`market` at 80,000:** the median, in ms | 7.0, 6.8, 8.3 | 4.4, 4.5, 4.8 |
| the p99 | 27, 26, 40 | 10.1, 12.0, 10.9 |
| the executors' threads, in µs | 41.5, 40.9, 43.3 | 36.3, 37.7, 39.7 |
| both resolvers' threads | 11.0, 11.6, 11.1 | **12.2, 12.6, 13.1** |

So the executors alone were enough to fail `national`. The resolvers now take a tenth more, probably because executors that are idle sooner get more and smaller chunks.
A call got a fifth cheaper but the executors only a tenth, so the same chunks and the waking of threads seem to take half of that gain back.

## Compiling them all

Each resolver and executor now compiles every module, and those runs took some 170 core-seconds more, most of it for that. Starting a child for each module took 9.9 to 12.2 ms of a core, in three runs.
One child for many takes 4.2 to 4.6. If it dies, the module is tried once more in a fresh child, so that none is blamed for another's memory.

An executor that interprets would hold up every later result, so after a start it takes no chunks until it has compiled. We did not cache native code on disk: an executor has no disk to trust.

## On the resolver's thread

We expected decoding traces to be dispatch's largest cost, and planned a decoder by hand. In a profile of `national` at 50,000 a second it was under 1% of the thread, so we wrote none.
The estimate of a call's cost was 5 to 6%, since it is the first to touch an asset's record and history. Both are now prefetched, 64 transactions at a time, and the histories are a fixed table that never grows.

Two things grew with the book. Each heartbeat went through the installed modules for each worker, and now sees only new ones. Each chunk carried up to 4,096 changes of prices, and now carries those of its own assets.
Neither was timed alone: `national` changes few prices.

## What it costs elsewhere

These ran on nine shared cores, with the venue's folders in memory. The later build has other work in it too, so they show only that nothing collapsed. There were two rounds of 4 s.

| | before | after |
|---|---|---|
| `heavy` at 9,000 a second: the p99, in ms | 14, 46 | 8.5, 19 |
| `chain` at 20,000: the p99 | 3.7, 4.0 | 4.0, 3.0 |
| `storm` at 20,000: confirmed, of 80,000 | 57,537 and 51,781 | 59,536 and 50,660 |

Under `national` at 50,000 a second with reads, which nearly fills those cores, a killed executor was back and compiled in 5.8 s. A killed resolver was back in 1.2 s, and compiled while it served.
Nothing was refused and the results were the serial ones. But the longest waits were 293 and 342 ms, against 76 without a fault, and the load straight after had a p99 of 336 ms. Compiling on full cores may be the cause, which we did not trace.
We did not measure `heavy` on 64 executors again.
