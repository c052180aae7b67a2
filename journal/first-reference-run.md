# The first run of version 0.2 on the reference cluster

*This run has been overtaken by [the last](last-reference-run.md). [Performance](retired/performance-of-0.2.md) has the figures that hold now.*

Until this run, each change had been measured on one machine, or on a few. On all 85 the median wait had fallen by over a third, but a leader's loss cost up to 370 ms, and the highest rates
were *lower* than those of version 0.1. That sent us back to [failover](faster-failover.md#tracing-a-failover), [the engine](retired/overlapping-waves.md) and [the shares](retired/brokers-shares.md).

## How it was measured

**The reference cluster** is 85 shared virtual machines, 2 ms apart: 64 executors of one core, 5 sequencers of 2, 2 resolvers of 8, 3 archives of 4,
4 gateways of 4, 3 ledgers and 2 posters of one, and 2 machines of 8 for the load. fsync, TLS, state roots and posting were on, and every setting was at its default,
so each archive stored history in a private folder. There were 200 brokers and 2,000 reads a second. The seed was 83, on which nothing had been tuned.
[Benchmarking](../docs/internals/benchmarking.md) describes the load, and [the raw results](../benchmarks/results/reference) are kept.

**The runs are short,** and shorter than the targets ask. T1 was 10 s at 40,000 and 10 s at 80,000 (15 s each in the fourth run), and T2 was 6 s.
The first three of each alternated with version 0.1, commit `84378d3`, at the same tick of 1 ms. All else on this page was run once, unless it says otherwise.
Only the fourth run of T1 was checked against one-at-a-time execution, and was equal. [The independent check](../tests/black-box/promises.md) ran twice on the same machines.

The commits were `de846ad` for the alternating runs and TigerBeetle, `077f6a9` for the second series of failures, and `11782a2` for the rest.

## The everyday wait

| in ms | version 0.2 | version 0.1 |
|---|---|---|
| `close`: median | 9.8, 10.6, 12.6 | 17.2, 17.5, 18.8 |
| `close`: p99 | 26.0, 25.2, 27.5 | 39.9, 30.5, 36.6 |
| `close`: longest | 58, 59, 59 | 86, 64, 67 |
| `heavy`: median | 14.5, 19.5, 16.9 | 24.8, 23.3, 25.3 |
| `heavy`: p99 of the worst second | **208, 161**, 47 | 47, 54, 58 |

`heavy` has become worse at its worst. In the first run the venue's own trades waited 225 ms for [its window](../docs/operators/overload.md), which has been widened since; that was not measured again.
In the second, the time went to the executors and the resolver.

With all 200 brokers listening to their feeds, an entry came 9 ms after its result at the median, 18 ms at p99 and 28 ms at most. The transactions' own p99 in that run was 96 ms,
because of one slow second whose cause we do not know.

## Failures

One fault came every 4 s and lasted 1.5 s. The table has the longest wait in ms, the node's return included.

| | `11782a2` | `077f6a9` | version 0.1 |
|---|---|---|---|
| the leader paused, four times | 211, 301, 299, **17,411 refused** | 201, **420 refused**, 143, 118 | 274, 234, 194, 196 |
| the leader killed | 340 | 207 | 352 |
| a resolver paused; killed | 65; 47 | 46; 24 | 94; 32 |
| a gateway paused; killed | 145; 117 | 90; 47 | 133; 54 |
| an archive paused; killed | 49; 27 | 55; 32 | 39; 43 |
| an executor killed | 53 | 51 | 41 |
| a gateway cannot send to any sequencer | 153 | 193 | **6,491 refused** |
| a resolver is cut from the sequencers | 34 | 36 | 154 |

In the second with 420 refusals, the p99 of the rest was 360 ms. [The journal](faster-failover.md#on-the-reference-cluster) says what changed between the first two columns.

## The highest rates

Each rate was offered for 3 s, from one machine. The table has the transactions a second that were confirmed within 200 ms.

| offered | version 0.2 | version 0.1 |
|---|---|---|
| `heavy`, 150,000; 300,000 | all; 269,381 | all; all |
| `close`, 500,000; 1,000,000 | all; 714,907 | all; 973,142 |
| `plain`, 1,000,000; 2,000,000 | all; 1,303,437 | all; 1,630,759 |

On one machine, [executing on all of the resolver's cores](retired/parallel-execution.md) raised `plain` from 1,500,000 to about 3,000,000 a second, and nearly doubled `close` and `storm`.
That gain does not show here, and we did not trace why. Version 0.2 spends more processor time on each transaction in every role, and each doubling of the rate came at once,
while brokers' windows open gradually.

## One broker against the rest

One attacker for 6 s, while honest brokers sent 80,000 a second. None of their transactions was refused, and the venue needed at most 223 ms to freeze an account,
take off a rule or revoke the key. [Brokers' shares](../docs/operators/overload.md) says what a rule can still do at the default `cost_max`, which is worse than these.

| the honest brokers' wait, in ms | p99 | longest |
|---|---|---|
| no attack | 20 | 31 |
| large reads | 27 | 49 |
| a decoy trade | 40 | 57 |
| a rule that turns slow | 49 | 108 |
| a flood of payments | **72** | 143 |
| groups that fail in their last leg | **106** | 177 |
| gRPC messages full of empty transactions | **232** | **375** |

## Against TigerBeetle

On three machines of 8 cores, at 80,000 transfers a second, Keelhaul's p99 was 22, 22 and 16 ms, and TigerBeetle's 109, 168 and 130. Keelhaul carried 1,000,000 a second, and no more was offered.
TigerBeetle carried 120,000 in two runs of three.
