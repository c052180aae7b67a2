# The performance of version 0.2

*[Performance](../../docs/performance.md) has the figures that hold now.*

At the close, 80,000 transactions a second over 3,000,000 accounts, **the median wait is about 10 ms, and the slowest 1% wait 30 to 35 ms,** on 85 shared machines.
Version 0.1 had a median of 16 ms there, and a p99 of 27 to 36. **Losing one node cost at most 155 ms in 40 faults, and nothing was refused.** Under 24 kinds of attack by one
broker, rule or stranger, no other broker was refused or waited over 164 ms. When it is offered more than it can take, the cluster confirms 2,000,000 to 2,600,000 transactions a second without rules, and 1,400,000 to 1,900,000 with them.

All of these are peak rates. **The base ledger sustains about 3,900 transactions a second,** so each second of the close takes about 20 to publish,
and a venue's daily average must stay below that. [Settlement](../../docs/auditors/settlement.md) explains why.

## The targets

The targets are for the [workload](../../docs/internals/workloads.md) `close` at 80,000 a second on the reference cluster, unless a row says otherwise. A refusal counts as a miss.

| | target | measured | |
|---|---|---|---|
| T1 | 40,000 and then 80,000 a second: median ≤ 12 ms, p99 ≤ 25, none over 100 | median 9.5, 9.8, 9.0; p99 **33.8, 31.1, 29.3**; longest 65, 80, 49 | the p99 is missed |
| T2 | `heavy`: p99 of the worst second ≤ 60 ms | **102**, 32, 40 | missed in one of three |
| T3 | `heavy`: 56 times one core, which is 318,000 a second here | all of 300,000; 309,000 of 340,000; 350,000 of 400,000. Version 0.1 carried all of 400,000. | missed, and worse than 0.1 |
| T4 | 4,000,000 a second of `plain`; 2,000,000 of `close` | at most 2,565,000 and 1,922,000, with the rest refused | missed |
| T5 | `close` is 0.9 times as fast as `flat`, with at most 1.05 executions each | 1.09 and 1.16 times one run of `flat`, which began badly; at most 1.04 executions, but 1.09 under overload on one machine | met, on weak evidence |
| T6 | `chain` no slower than 0.1; `storm` 1.5 times the resolver's core | all of 2,000,000, against 1,973,000; all of 16,000, where one core runs 4,600 to 7,900 of the equally costly `heavy` | met |
| T7 | a node lost and back: none over 150 ms for the leader, 100 for others | the leader 82 to 120 in 22 faults, and **155** in one; others at most 64 in 17. [On eight machines](../../journal/faster-failover.md#where-the-second-attempt-ended), 156 and 203. | missed once |
| T7a | a link cut, or a node cut from a role: none over 200 ms | at most 161 in 12 cuts. [Earlier runs](../../journal/faster-failover.md#where-the-second-attempt-ended) had 230 and 205, for two cuts that were not repeated here. | not shown for every cut |
| T7b | sites 2 ms apart, one lost and back: none over 200 ms | 175, 144, 32, 133 | met |
| T7c | sites 20 ms apart: p99 ≤ 55 ms; a site lost: none over 300 | p99 **71**; 145, **324**, 78, 206 | missed |
| T7d | 1% of packets lost: none over 150 ms | 91. One of two [runs on eight machines](../../journal/faster-failover.md#lost-packets) had 172, and refusals. | met here |
| T8 | twice the highest rate: 0.9 of it in time, from the first second; refusals within 50 ms | 0.79 to 0.89 of the best seen, and 0.67 in `close`'s first second; the refusals' p99 is 28 ms. On one machine it [collapsed once](#the-highest-rates). | missed |
| T9 | settlement: 5.5 bytes a transaction, anchored in 28 s | [5.52 bytes; at most 29.9 s](../../journal/posting.md#measured-again-and-a-second-thread), on one machine | nearly held |
| T9a | a backlog of 400,000,000: none refused, T1 holds, any node back in 30 s | [none refused for the backlog, though some for overload; a node back in 25.5 s, but the whole venue in 109 to 393 s when the executors lagged](../../journal/a-days-backlog.md), on one machine | partly met |
| T10 | at most 1 GiB a node, and level | at most 906 MiB under load, but **1,141** on a gateway under attack, and **1,244** on an archive behind a day's backlog. It grows with the state. | missed |
| T11 | three machines of 4 cores: p99 ≤ 30 ms; none over 200 when one dies | p99 **50**, 28, **57**; two of three deaths led to refusals | missed |
| T12 | under any attack, the others: none refused, p99 ≤ 50 ms, none over 200 | none refused, none over 164; the p99 was over 50 in **4 of 24** attacks | the p99 is missed |
| T13 | no election or refusal in 30 minutes, nor near the highest rate | none in 30 minutes at 40,000 a second on the small cluster; an election and refusals at 2,000,000 a second | missed |

## How it was measured

**The reference cluster** is 85 shared virtual machines, 2 ms apart: 64 executors of one core, 5 sequencers of 2, 2 resolvers of 8, 3 archives of 4,
4 gateways of 4, 3 ledgers and 2 posters of one, and 2 machines of 8 for the load. fsync, TLS, state roots and posting were on, and every setting was at its default,
so each archive stored history in a private folder. There were 200 brokers and 2,000 reads a second. The seed was 97, on which nothing had been tuned.
[Benchmarking](../../docs/internals/benchmarking.md) describes the load, and [the raw results](../../benchmarks/results/release-0.2) are kept.

T1 and T2 were run three times, in turn with version 0.1 (commit `84378d3`), at the same tick of 1 ms. Each rate of T1 lasted 60 s in the first run, 30 s in the others, and 20 s for version 0.1. T2 lasted 15 s.
In all three runs, every result, every balance and the root [equalled one-at-a-time execution](../../benchmarks/results/release-0.2/replay.txt).
**Everything else was run once, unless it says otherwise, and was not compared with `replay`.** [The independent check](../../tests/black-box/promises.md) does that under faults.

The commit was `7806420`. The attacks, the later run of the leader and the second series of rates ran at `0275839`, which adds three small fixes. The one quiet machine had `3308100`.
[The journal](../../journal/last-reference-run.md) says what disturbed the runs, and what we know of each miss.

## The everyday wait

| in ms | version 0.2 | version 0.1 |
|---|---|---|
| `close` at 80,000 a second: median | 9.7, 10.2, 9.5 | 15.6, 15.6, 16.0 |
| the same: p99 | 34.6, 32.6, 30.3 | 35.8, 27.0, 27.8 |
| the same: longest | 65, 80, 46 | 89, 57, 53 |
| `heavy`: median | 11.4, 9.9, 9.6 | 18.8, 19.2, 19.7 |
| `heavy`: p99 of the worst second | 102, 32, 40 | 47, 73, 45 |
| `close` at both rates, on one quiet machine of 32 cores: median | 4.8, 4.8, 4.6 | 9.9, 10.0, 9.7 |
| the same: p99 | 9.3, 9.5, 9.2 | 26.2, 19.6, 18.4 |

On the reference cluster, the slowest transactions wait for the log's commit. In all six runs the leader was on a machine that lost a fifth of its busy time to other tenants.
With the leader on a quiet machine the p99 was 20 ms, in a run that also had 17 faults. With it on the noisiest, the *median* rose to between 16 and 23 ms.

With all 200 brokers listening to their feeds, an entry came 9 ms after its result at the median, and 18 ms at p99, in [an earlier run](../../journal/the-feed.md).

## Failures

One fault came every 4 s and lasted 1.5 s. The table has the longest wait in ms, the node's return included. Nothing was refused, and each fault of the leader took one election.

| | paused | killed | cut off |
|---|---|---|---|
| the leader, seven times each | 82 to 118; and 100 and 155 in a later run | 87 to 120 | 88 to 114 |
| the leader in version 0.1, twice each | 194, 259 | 206, 191 | 205, 216 |
| a follower | 24 | 21 | 23 |
| a gateway | 64 | 29 | 55 |
| a resolver | 28 | 22 | 36 |
| an executor | 31 | 39 | 29 |
| an archive | 33 | 32 | 23 |
| a poster; a ledger | | 34; 32 | |

| a node is cut from a whole role | longest wait in ms |
|---|---|
| the leader from the gateways, both ways or one; from the resolvers; the other sequencers; the archives | 87, 45; 48; 104; 61 |
| a gateway from the sequencers, both ways or one; from the resolvers | 119, 133; 161 |
| a resolver from the sequencers; the executors; the gateways; the archives | 41; 40; 68; 42 |

**The small cluster** has nothing to spare at 80,000 a second while a machine is down. Of three deaths, one cost 153 ms, one 655 refusals, and one 31,535 refusals when the machine came back.

## The highest rates

Each rate was offered for 3 or 4 s, as a sudden step from idle. The table has the transactions a second that were confirmed within 200 ms. Over four fifths of the rest were refused, and the others were late.

| offered | version 0.2 | version 0.1 |
|---|---|---|
| `plain`, 2,000,000 | 1,892,000 | 1,652,000 |
| `plain`, 2,500,000; 3,000,000 | 2,412,000; 2,565,000 | not run; 1,724,000 |
| `plain`, 4,000,000; 5,000,000; 6,000,000 | 2,263,000; 2,038,000; 2,290,000 | |
| `close`, 1,000,000 | 998,000 | all |
| `close`, 1,500,000 | 1,464,000, and 1,377,000 | 983,000 |
| `close`, 2,000,000; 4,000,000 | 1,922,000; 1,509,000 | |
| `heavy`, 300,000; 400,000 | all; 350,000 | all; all |
| `storm`, 16,000 | all | 6,000 |

Version 0.2 refuses a few percent of such a step well below its peak. So if refusals count against a p99 of 200 ms, `close` passed only at 1,000,000 a second, as version 0.1 did,
and `plain` at none of the rates tried. Version 0.1 passed `plain` at 1,500,000, which version 0.2 was not offered here.

[On one quiet machine](../../benchmarks/results/release-0.2/one-machine.txt), in three runs of each version, `plain` reached 3,200,000 to 3,500,000 a second, against 1,500,000 to 1,900,000, when 4,000,000 were offered.
`close` with a trivial rule gained little there. **Offered 8,000,000 a second, version 0.2 collapsed in one run of three,** and confirmed almost nothing in time. Version 0.1 did not.

## One broker against the rest

`keelhaul attack` ran each of its 24 attacks for 5 s, within 6 s in which honest brokers sent 80,000 a second. None of their transactions was refused, and the venue needed at most 170 ms to freeze an account,
take off a rule or revoke the key.

| the honest brokers' wait, in ms | p99 | longest |
|---|---|---|
| no attack | 33 | 60 |
| twenty of the attacks | 19 to 50 | 33 to 130 |
| dust in others' accounts | **50.2** | 78 |
| a flood of payments | **61** | 110 |
| a flood of random transfers | **97** | 138 |
| a rule that hides its slowness from a trial | **143** | 164 |

On eight machines, that last rule cost 281 ms, and **five attackers together kept the others waiting for up to 1.2 s,** and once got 1,089 of their transactions refused.
[The journal](../../journal/retired/brokers-shares.md#what-the-others-saw) has those runs, and [Brokers' shares](../../docs/operators/overload.md) says what a venue can do about it.

## Against TigerBeetle and Aeron

Three replicas each, in turn on the same three machines of 8 cores, with the same cash transfers over 3,000,000 accounts and one account in 30% of them.
TigerBeetle is commit `52ad553`, with a grid cache of 16 GiB and one session. Both keep every transfer for good.

| three runs | Keelhaul | TigerBeetle |
|---|---|---|
| at 80,000 a second: median | 6.4, 6.5, 6.4 ms | 18.1, 23.2, 19.8 ms |
| at 80,000 a second: p99 | 11.7, 10.6, 10.7 ms | 135, 129, 116 ms |
| the highest rate tried with p99 within 200 ms, for 3 or 4 s | 2,000,000 in all three | 160,000 in two, and 120,000 in the third |
| a higher rate | of 3,000,000, 2,860,000 in time | at 200,000, a p99 of 0.6 to 1.4 s |

**TigerBeetle's own published figure is 606,258 a second, with no batch over 75 ms,** on dedicated hardware, and these shared machines do not show it at its best.
It also does more before it answers: it indexes each transfer by its id, both accounts, its amount, its time and several fields of the user's. Keelhaul indexes by account
and by reference, afterwards, and at these rates that lags and has to catch up. [The experiment's page](../../experiments/tigerbeetle/README.md) has the method.

In [one earlier run against Aeron Cluster](../../experiments/aeron/README.md) with a bare ledger, Aeron was quicker day to day (p99 12 against 17 ms), and Keelhaul at the leader's death
(106 against 904 ms, with Aeron's timeout at 300 ms; it can be set tighter).

The journal has the measurements of [version 0.1](../../journal/first-measurements.md), and of [an earlier state of this version](../../journal/first-reference-run.md).
