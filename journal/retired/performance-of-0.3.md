# The performance of version 0.3

*[Performance](../../docs/performance.md) has the figures that hold now.*

At the close, on 87 shared machines, **half of the results of `market` came within 9 ms, and 99% within 14 to 20.** Version 0.2 refused much of that [workload](../../docs/internals/workloads.md).
Several targets are missed, and this page says by how much. The base ledger sustains about 3,900 transactions a second, so a venue's daily average must [stay below that](../../docs/auditors/settlement.md).

## How it was measured

The *reference cluster* is 64 executors of one core, 5 sequencers of 2, 2 resolvers of 8, 3 archives of 4, 4 gateways of 4, and six machines of one core for settlement. Two of 8 make the load, and one more is an S3 server.
They are virtual machines 2 ms apart, whose processors differ in speed by a factor of two. Every setting was at its default. There were 3,000,000 accounts, and 2,000 reads a second.
Each broker had its own connections, unless a row says that they were shared. A wait counts from when the transaction was due. [Benchmarking](../../docs/internals/benchmarking.md) describes the load, which was the same for every version.

The seeds were ones on which nothing had been tuned. The reference cluster ran `1a5e01e4`, and the smaller clusters `5f9acf92`. Both are builds of 0.3.
**Most runs are shorter than the targets ask, each is single unless several figures are given, and only one was checked against `replay`.** [The independent check](../../tests/black-box/promises.md) does that under faults.
[The raw results](../../benchmarks/results/real-machines/README.md) are files 22 to 26.

## The everyday wait

The target is a median of 10 ms, a p99 of 15 and no wait over 60. Each run offered 40,000 a second and then 80,000. Nothing was refused.

| in ms | median | p99 | longest |
|---|---|---|---|
| `market`, two runs of 16 s | 8.4, 8.4 | 14.3, 14.0 | 35, 38 |
| `market`, for 120 s | 8.8 | **19.7** | **72** |
| `close`, three runs of 12 s | 9.2, 9.8, 9.5 | **19.5, 18.3, 16.9** | 40, 47, 40 |
| `close`, version 0.2, in turn with those | 17.5, 15.3, 12.4 | 60, 34, 41 | 103, 54, 74 |

![The p99 of each second is 12 to 28 ms, where version 0.2 has 22 to 81](../plots/the-close.png)

So the p99 is under half of version 0.2's, but met its target only in short runs. Half of a wait is the log's commit. The long run had three elections with no fault, most likely because [machines stall](../stalls-of-our-own.md).

On one quiet machine [the two versions are level](../../benchmarks/results/front/release-against-0.2.txt). The p99 of `close` was 17 to 22 ms in four runs, against 15 to 35, and the median 6.3 to 7.6 ms against 5.8 to 7.2.

On one busy machine, [30 minutes of `market` at 80,000 a second](../../benchmarks/results/background/thirty-minutes.txt) had no refusal, and a p99 of 86 ms. Its longest wait was **334 ms** for a result, and **63.9 s** for a header to be anchored. No run on separate machines without faults was as long.

With rules ten times as costly, the worst second's p99 was 34 ms on `market-heavy` and 42 on `heavy`. The target is 50.

**One plain call for each request misses its target of 30 ms.** At 80,000 a second the p99 was 45 ms over gRPC, and 94 and 78 over HTTP/1.1, with medians of 12 to 13. An earlier build had 27 to 31 on other machines, and we have not traced the difference.
The first second, in which the pools open their connections, had a p99 of up to 336 ms. The longest waits over HTTP/1.1 were **336 and 819 ms**, which break the promise of 200.

## When a machine fails

The target is that nobody waits over 60 ms. The load was `market` at 80,000 a second, and nothing was refused.

| | the longest wait, in ms | version 0.2 on `close`, [on another day](performance-of-0.2.md) |
|---|---|---|
| the leader is killed, and returns | 46 | 87 to 120 |
| each leader is paused, once a second | 50 to 57, and once **87** | up to 610, on one machine |
| a gateway is paused; killed | 41; 37 | 64; 29 |
| a resolver is paused; killed | **81**; 35 | 28; 22 |
| an executor is killed; an archive | 29; 35 | 39; 32 |

Seconds with no fault had waits of up to 35 ms in these runs, so smaller differences say nothing. The 81 ms came when the resolver woke. [A later change](../waking-from-a-pause.md#a-resolver) brought that close to version 0.2 on one machine, but has not been measured here.

When one machine stalled for a tenth of the time, the p99 was 15 ms for the leader, 15 for a gateway, 16 for a resolver and **20** for an executor. The target is 1.3 times the calm figure, or 18 ms.

Sites and links were cut on a cluster of 12 executors and 300,000 accounts. This version refused nothing.

| the longest wait, in ms | measured | target | version 0.2 |
|---|---|---|---|
| sites 2 ms apart, and one is lost or returns, under `market` | **126 to 197** | 120 | |
| the same, eight times, under `close` on shared connections | 26 to **129** | 120 | 41 to 228, and 1,750 refused, on the same machines |
| one or two nodes are cut from a whole role, or come back | up to **153** | 100 | up to 161, on another day |
| 1% of all packets are lost | 66 | 80 | 91, on another day |
| sites 20 ms apart: the p99 | 44 | 50 | 55 to 83, on other days |
| the same, and the far site is lost; the brokers' own | 67; **291 and 305** | 200 | up to 430, on other days |

[The journal](../a-late-request-goes-twice.md#where-a-lost-sites-time-goes) traces where a lost site's time goes.

## Is an honest broker refused?

Each seed of `random` draws a whole honest market. We offered each 0.8 of its capacity, in one step from idle, on a cluster of 12 executors. **All 17 seeds were served whole,** and no second had a p99 over 126 ms.
An earlier build served 22 of 23 others, and [version 0.1 refused that one too](../late-rather-than-refused.md#patience-when-the-market-opens). The target asks for 100 seeds. On one machine, which also had to make the load, an earlier build met it in about 60 of 100, and had refusals in 13.

**A slow first 200 ms still gets honest transactions refused.** Offered 1,000,000 a second of `market` from idle, the reference cluster refused 66,985 in the first second, and none in the next 29.

## Overload and attackers

These are from the cluster of 12 executors, whose capacity for `market-heavy` was 74,000 a second. The clients retried each refusal at once, up to three times.

| offered | confirmed in time in the worst second; the target is 0.9 of the capacity | p99 of refusals; the target is 200 ms |
|---|---|---|
| 0.9 times the capacity, for 30 s | all | none refused |
| 2 times | **0.82** | 139 ms |
| 10 times | 1.14 | **206 ms** |
| 2 times, with a gRPC call for each request | **none** | **7.8 s** |

In sessions, service was normal again within about a second. In the last run the load's own machine fell 2.9 s behind, so it does not show whether the gateways would have kept up.
A refusal of a plain call [costs over half as much as serving it](../one-queue-at-the-front.md#what-is-left), so such an overload can outrun the gateways too.
**It did so [on one machine that was short of cores](../../benchmarks/results/front/overload-on-a-starved-machine.txt),** over both HTTP and gRPC, while sessions held. An earlier build had met the target on a quiet one.

Five attackers then met `market` at 40,000 a second. The target for the others is no refusal, a p99 of 100 ms and no wait over 300. **Only one attack of these five met it,** though none of them got anybody else refused.

| the others' waits, in ms | `last-leg` | `costly-groups` | `decoy` | `flood` | `chain` |
|---|---|---|---|---|---|
| p99 | 100 | **195** | **324** | **393** | **827** |
| longest | 143 | **330** | **395** | **453** | **930** |

A gateway [cannot tell an attacker's first requests from an honest basket](../late-rather-than-refused.md#attackers), and where the two conflict, the honest broker wins.
Of two hostile rules, `two-faced` delayed the others by at most 285 ms. But `sleeper` got 120,127 of about 200,000 transactions refused and left 1,109 unknown, since that version could not [strike slow requests](../../docs/operators/overload.md#slow-rules).

## The highest rates

A rate is *carried* if nothing is refused and the p99 is within 200 ms. Each was offered in one step, and the last three on shared connections.

| | carried | for | p99, ms | target | version 0.1, in turn |
|---|---|---|---|---|---|
| `market` | 600,000 a second | 5 minutes | 52 | 1,200,000 for 30 s | |
| `plain` | 1,500,000 | 6 s | 59 | | 98 |
| `plain` | **2,000,000** | 30 s | 82 | 2,500,000 | |
| `heavy` | 320,000 | 5 s | 113, 158, 127 | | 132, 129 |

**The history did not keep up with 600,000 a second.** After the five minutes, the backup and the base ledger's headers had reached the end of the log, but the tables had only 118,000,000 of its 187,000,000 transactions.
That is under 400,000 a second. We have not traced why, as on one machine they do keep up. No node took more than 924 MiB.

**At the very top, `heavy` is still slower than in version 0.1.** Its capacity was 345,000 a second, which is 53.5 times the mean of the executors' single cores, against a target of 56.
Offered 360,000 for 3 s, version 0.1 had a p99 of 143 ms, while this one fell behind and reached 369. That is one pair of runs, and a gap of about 5%. At 248,000 the p99 was 48, 64 and 114 ms, against 133 and 108.

For `close` at 40,000 and 80,000, all nodes of the reference cluster took 7.6 to 8.3 cores, and version 0.2's took 8.5 to 9.4. On one machine, `market` at 80,000 took over 8 cores, against a target of 5.
[Memory and restarts](../background-work.md#at-full-size) were measured on one machine, as were [`chain` and `storm`](../the-first-second.md#what-it-costs), all with earlier builds.

## What a venue must buy

**Three machines of eight cores carry the close.** Under `market` at 80,000 a second, their p99 was 13 to 18 ms. Each was killed in turn and brought back, with nothing refused and no wait over 76 ms.
We did not try six cores.

Three machines of four cores have nothing to spare. Their p99 was 93 and 115 ms, against a target of 25. They lost a machine and got it back with nothing refused, but with waits of 253, 307 and 389 ms, against a target of 200.
Under `close` they refused nothing, where version 0.2 refused a tenth. On shared connections the two were level, with a p99 of 79, 48 and 52 ms against 51, 64 and 94.

![The capacity grows from 7,700 a second on one executor to 297,000 on 64](../plots/market-heavy-against-executors.png)

Costly rules need more executors, and each adds about 6,000 transactions a second of `market-heavy`. The last point is too low, as that run had too little in flight and left a quarter of the executors idle.
The points from 32 on are from other machines than the rest. `market` at 80,000 keeps about three executors busy.

## Against TigerBeetle and Aeron

All three ran in turn on the same three machines of four cores, for 10 s of cash transfers on shared connections. Keelhaul was `f761485`, and [each figure is one run](../../benchmarks/results/real-machines/20-small-cluster.txt).

![The p99 at 80,000 transfers a second is 11.9 ms for Keelhaul, 125 for TigerBeetle and 10.3 for Aeron Cluster](../plots/waits-against-peers.png)

| | at 80,000 a second: median and p99 | the highest rate that we offered, and its p99 |
|---|---|---|
| Keelhaul | 5.1 and 11.9 ms | 400,000, with 22 ms |
| TigerBeetle | 18.5 and 125 ms | 120,000, with 113 ms |
| Aeron Cluster | 5.1 and 10.3 ms | 1,000,000, with 6.9 ms |

They do different work. [TigerBeetle](../../experiments/tigerbeetle/README.md) indexes every transfer before it answers, and had a cache of only 8 GiB.
[Aeron](../../experiments/aeron/README.md) kept a bare ledger, with no keys, encryption, history or state root.
