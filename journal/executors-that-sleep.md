# Executors whose helpers sleep

## The problem

In the closing burst the four executors took 16.7 µs a transaction, a quarter of the venue. On a crowded machine their threads for rules ran for 1.3 cores and waited for 8 to 19.
Every slice of a chunk was a fork and join on rayon. So the node's thread waited until each helper had got a core, even if no work was left, and the helpers then yielded in a loop.

## The floor

µs a transaction of `national`, for two shards of two copies each, with `cross_check`.

| | the least | why |
|---|--:|---|
| rules | 5.3 | About one transaction in eight calls one, twice. [Compiled straight from C](cheaper-calls.md) a call takes 22 µs. |
| writes | 0.5 | About 2.5 writes, each to two copies, at some 100 ns for four overlapped cache misses and its decoding |
| hashing | 0.5 | [20 blocks for a changed account](a-root-costs-what-changed.md#the-floor), in two copies |
| chunks and traces | 0.2 | some 300 bytes each way for a call |
| | 6.5 | |

These are estimates. The first row is four fifths of it, and only cheaper rules or `cross_check` off would lower it.

## Sharing a chunk

| option | verdict |
|---|---|
| Rayon, with larger shares | In two earlier runs of `market` it saved 9 µs, but the p99 rose from 23 and 29 ms to 47 and 34. |
| Another library of scoped threads | Any scope that lends its borrows must wait for the helpers that it has called. |
| **A pass that owns its data, on the scheduler's workers** | The node's thread takes transactions like any helper, and goes back to its messages when none is left. Whoever finishes the last one wakes it. |

The price is a lock on the catalog, which each transaction takes for reading. The node's thread writes to it every 30 ms, and then waits for the calls under way.

A helper that loses its core in the middle of a call still holds up its chunk, until the resolver hedges. Running that call again on the node's thread would double what a hostile rule costs, so we did not.

## Deltas

Each was decoded twice, and every balance was kept as a version for 150 ms, so that a fetch could see the state before its own chunk. Those two were over a third of the deltas' time.
But an executor's shard follows the archives, and so is nearly always *behind* the chunk that reads it. And since chunks bring their reads along, most shards are never read.

So a delta is now decoded once and folded at once, both on a helper. Versions cover only the time in which the base stands still to be hashed, and only for 2,000,000 writes after the last read.
[We had turned this down](following-a-shard-in-slices.md) because a read would wait for a thread of low priority. The helpers have the usual one, and give the lock up after each 800 writes. An executor of one core works in slices, as before.

We thought of keeping a batch's writes until its seal, and applying each partition's just before it is hashed, so that both share their cache misses. We reckon that saves 0.5 µs. It would leave fetches and clerks' surveys 2 s behind, and was not built.

## Hashing

A seal started a thread for each 32,768 changes, so up to 32 began together every 2 s on one machine. Now one that is in good time starts one for each 1,048,576. A batch of the burst then takes a third of a second on one thread.

**A wrong lead:** that hashing made `anchored` fall behind, from 1,000,000 to 6,000,000 transactions in 30 s. The base ledger's slot is 12 s, so that is just one or two slots' worth at 300,000 a second. The hashers used a third of a core together.

## Measured

All runs were on a machine that others were building on, so threads waited for a core a third of the time or more. Spinning costs little there, as a yield finds other work, so these understate the first change. No change was timed by itself on a quiet machine.

`benchmarks/targets.py market OLD NEW --rounds 2 --seconds 8 --accounts 300000`, in turn. *New* is 08380ed9, which has many other changes too.

| | executors, µs | their waits for a core, s | median, ms | p99 |
|---|---|---|---|---|
| aacc7161 | 39.4, 41.3 | 76, 60 | 12.0, 12.2 | 26.9, 26.6 |
| new | 36.1, 37.6 | 39, 38 | 14.4, 13.4 | **112**, 31.9 |

We did not trace the 112. On a quiet machine, one run of each had a median and a p99 of 4.4 and 10.1 ms at aacc7161, and 4.5 and 10.6 at 7100e135.

The burst, from one profile of each, in µs for a transaction that was offered. The old run was overloaded, which made its chunks larger and cheaper.

| | native code | writes | hashing | all else | the busiest thread |
|---|--:|--:|--:|--:|--:|
| aacc7161 | 4.2 | 1.8 | 1.3 | 2.0 | 0.97 |
| with helpers that sleep and fold | 5.6 | 1.5 | 1.2 | 2.4 | 0.65 |

The old run refused nearly half of its load, so its figures are too low by up to as much. On a quiet machine the executors took 16.7 µs before, and 15.1 at 7100e135, of which 2.5 were hashing.

## What a call costs

[`market_rules`](../crates/core/rule-engine/examples/market_rules.rs), in µs of processor time, as the best of 40 rounds of one run:

| | margin | screening | tax lots | curve |
|---|--:|--:|--:|--:|
| 200,000 instructions | 15.6 | 21.4 | 20.7 | 20.1 |
| entering, clearing the memory and the host calls | 1.1 | 0.3 | 1.2 | 0.2 |

Four modules called at random take 24.1, and 1,000 take 29.0. So the engine's own work is under a twentieth of a call, and cold code a sixth. We changed none of it.

| idea | why not |
|---|---|
| Mark the pages that a rule writes, and clear only those | It saves 1 µs for two of the four rules. We reckon that three more instructions at each store cost as much. |
| Share the code of modules that differ only in custom sections | The workload's 2,000 modules differ just so, to stand for different rules. The gain would be the benchmark's alone. |
| Run a chunk's calls in order of module | A chunk has some 25 calls, among 2,000 modules. |

## What stands in the way

The executors are still over twice their floor on a quiet machine, and **three fifths of their rule threads' time is the rules' own code.** The rest is flat: after `Batch::load` for the writes, at 7%, nothing takes over 2%.
