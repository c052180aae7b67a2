# The first version's measurements

This is the record of how version 0.1 (commit `84378d3`) was measured, against the targets of its day. It uses that version's
words and describes its design. [Performance](../docs/performance.md) has the figures that hold now.

At the close, 80,000 transactions a second over 3,000,000 accounts, **the slowest 1% wait 28 to 49 ms** in the last four runs. The same cluster confirms **1,000,000 a second** of `plain`,
and in its best trials of `close` 950,000 to 1,300,000. With rules ten times as dear, its 64 one-core executors confirm 337,000 to 357,000.

| | target | measured on the reference cluster, run by run | |
|---|---|---|---|
| T1 | `close`, 60 s at 40,000 and 60 s at 80,000: p99 ≤ 50 ms, none over 200 | p99 46.3, **51.2**, 29.8, 41.2 ms; longest 87, 106, 60, 163 ms | [met in three of four](#the-close-t1) |
| T2 | `heavy` at 80,000: p99 ≤ 200 ms in the worst second | 116, 81, 88 ms (15 s each) | met |
| T3 | `heavy` rises at every step, to 48 times one core | 337,080; 357,304; 357,304: 58 to 62 times | met |
| T4 | `plain`: 1,000,000 with p99 ≤ 200 ms | none refused; p99 121, 102, 175 ms (15 s each), and at the last commit 106, 72, 57 ms (10 s each) | met |
| T5 | `close` reaches 0.9 of `flat`, with at most 1.05 executions each | 1.47, 1.71, 1.00; 1.03 executions at most | met |
| T6 | `chain` and `storm` on 64 reach 0.8 of one executor; `storm` 0.8 of one core | `chain` 1.07 to 1.24; `storm` 1.0 to 1.1, and 1.07 to 1.17 of one core | met, but [helped by a quick resolver](#the-worst-cases-t6) |
| T7 | any one node lost at 80,000: none over 200 ms, or 300 for the leader | the leader 268 ms at worst, any other 176 ms; one cut of the leader caused refusals | [met after a fix](#failures-at-the-close-t7) |
| T8 | `close` at twice its highest rate: 0.9 of that rate within 200 ms | 0.77, 0.90, 0.65, 1.04, 1.10, 0.69 | [**missed in three of six**](#overload-t8) |
| T9 | settlement (one earlier run) | 5.52 bytes each; 43 of 43 slots; anchored in 27.6 s; audit 8.8 times the fill rate | met |
| T10 | 1 GiB a node, level for 30 minutes; T1 at 30,000,000 accounts | 671 MiB at most, but it grows with the state; at 30,000,000, p99 29, 30 ms (two runs) | [**not level**](#memory-t10) |

## How it was measured

**The reference cluster** is 85 virtual machines, AMD EPYC, 4 GiB a core, 2 ms apart: 64 executors of one core, and 64 more cores in
5 sequencers (2 each), 2 resolvers (4), 3 archives (3), 3 ledgers (1), 2 posters (1), 4 gateways (4) and 2 for the load and the checks (8).
fsync, TLS, roots and posting were on, with 12 s slots, 200 brokers and 2,000 reads a second. The seed was 71; the engine was tuned on seed 1. But two late changes,
for a gateway that lags and for refusals after a failover, answered what these very runs showed.
A command looks like `keelhaul bench --workload close --seed 71 --rate 40000,80000 --seconds 60 --json`; see [benchmarking](../docs/internals/benchmarking.md).

**The machines are shared and noisy.** Their cores differ by a factor of two and change by the minute, and one lost a third of its time to other tenants.
Their traffic goes through tunnels that cost some 140 µs a message. Things that are compared ran in turn, as separate venues on the same machines.
The log of an earlier run was being exported during the runs of `storm`, and of the shards' designs.

**A highest rate** is the best trial of 5 s with p99 within 200 ms, in steps of 6 to 8% (for `storm`, 4 s and 10%). A refusal counts as a miss, so a trial fails once over 1% are refused or late.

**Checked runs.** For T1 to T7 and T10 the whole log was exported and replayed one at a time, failed trials included. Every result and the root were equal
([checks.txt](../benchmarks/results/first-version/cluster/checks.txt)). **T8, the plot of waits, and the comparisons with the baseline and with other designs were not checked.**

**Commits.** The runs are from `e485398` to `c3ad3c7`, between which the sequencers, resolvers, executors and archives did not change: T2, T3 and the first of T4 at `e485398` to `5f81fea`; T5, T6, T8 and T10 at `5f81fea`;
T1 and T7 at `6563095`; and the last of T1, T4 and T7 at `c3ad3c7`. The raw results are in [benchmarks/results/first-version/cluster](../benchmarks/results/first-version/cluster), and `benchmarks/plot_first_version.py` of commit `2b2a973a` drew the plots.
[An earlier series](../benchmarks/results/first-version/cluster/earlier), on other machines and before [the resolver's thread](the-resolvers-thread.md) was relieved, missed T4 and could not settle T5.
[Where the time went](where-the-time-went.md) has the bottlenecks.

## The close (T1)

| p99 in ms | at 40,000 | at 80,000 | the whole run |
|---|---|---|---|
| first run | 31.1 | 48.9 | 46.3 |
| second | 56.6 | 47.9 | **51.2** |
| third | 31.5 | 28.4 | 29.8 |
| at the last commit | 37.6 | 42.5 | 41.2 |

The median was 17 to 21 ms, and no resolver's thread was over a quarter busy. The slow seconds came and went whatever the rate, so we put them down to the machines, but we did not trace them.
The earlier series had 38.7, 35.6 and 38.4 ms.

**One more run, before these, had 60.2 ms** (61.2 at 80,000), and a short one after it 56.8. That we did trace: a gateway's machine was losing 34% of its time to other tenants, and a quarter of the brokers were on it.
The client now [leaves such a gateway](retired/a-gateway-that-lags.md).

## Scaling (T3)

![Rate against executors](plots/rate-against-executors.png)

| executors | 1 | 2 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|---|
| worst of three | 4,953 | 9,181 | 19,600 | 39,200 | 78,400 | 129,387 | 337,080 |
| best | 6,947 | 10,583 | 20,972 | 39,200 | 83,888 | 169,600 | 357,304 |

"One core" is `keelhaul one-core` on all 64 machines at once. Just before the runs on 64, their median was 5,767 a second, the slowest 4,092 and the fastest 8,023.
Against that fastest machine, the cluster is 42 to 45 times one core. The smaller clusters ran three at a time on the same sequencers, resolvers and gateways.

## The wait against the rate (T4, T5)

![Wait against rate](plots/latency-against-rate.png)

The plot is one run, with 3 s at each rate. It had four [needless takeovers](retired/which-resolver-works.md#at-a-million-a-second), which we take to be its two peaks.
They are common at such rates, so a trial may fail below one that passes, and **a highest rate of `close` is not one to count on**.

| highest rate | | | |
|---|---|---|---|
| `close` | 1,295,651 | 1,292,464 | 950,000 |
| `flat`, in turn with it | 881,798 | 754,140 | 950,000 |

The market maker causes no re-runs, so it costs nothing that we can see. Do not read the table as a gain, though: in the last two rounds the duty of `flat` was mostly with the slower of the two resolvers' machines.
The limit of both is the resolver's one thread, which was 86 to 99% busy in nearly all trials with over 1% refused.

## Overload (T8)

`close` was offered 2,600,000 a second for 6 s, which is twice the middle one of its highest rates. Within 200 ms it confirmed 998,357, 1,163,916 and 836,126 a second, and
in three later runs 1,338,870, 1,415,828 and 896,635. The target is 1,163,218. Of the refusals in the first three, 99% came within 24 to 55 ms, and no outcome was unknown.

**It does not collapse, but half of the runs miss.** The bottleneck is the resolver's thread, which is 91 to 99% busy. But one machine had the duty for most of both the best run and the worst,
so we cannot explain the spread. Each run had two to four takeovers. And in the first second the confirmed had a p99 of 370 to 530 ms in the first three, since shedding starts only when answers are late. We tried [two cures for the takeovers](retired/which-resolver-works.md#at-a-million-a-second), and neither helped here.

These runs are from before `c3ad3c7`, which holds off one cause for shedding just after a failover. That was compared only on one machine, with 20 executors, offered 1,500,000:
800,462, 777,274 and 822,542 within 200 ms before it, and 793,607, 813,590 and 789,656 after.

## The worst cases (T6)

| | 64 executors | one executor |
|---|---|---|
| `chain`, offered 3,000,000 for 4 s: confirmed | 2,050,119; 3,000,000; 3,000,000 | 1,650,382; 2,805,404; 2,551,608 |
| `storm`, highest rate | 5,720; 5,720; 6,292 | 5,200; 5,720; 5,720 |
| `storm-groups`, highest rate (the earlier series) | 176,537; 169,123; 189,958 | |
| the same, re-running one at a time, offered 20,000: confirmed | 7,687; 8,798; 8,180 | |

One core of `storm` was 5,368 a second, the median of the executors' machines. But `storm` is one chain, so the resolver's core is its limit, and that machine happened to be a quick one.
Against its own 7,842, the cluster reached only 0.73 to 0.80.

## Failures at the close (T7)

![Wait through failures](plots/latency-through-failures.png)

96 faults, one every 4 s, each lasting about 1.5 s. The longest wait in ms:

| | killed | paused | cut off |
|---|---|---|---|
| the sequencers' leader | 186, 176, 148 | 151, 218, 217 | 254, **refusals**, 147 |
| the same, after the fix | | | 188 to 268, in 11 cuts |
| another sequencer | 40, 50, 49 | 44, 38, 58 | 46 to 144, in 14 cuts |
| the resolver on duty | 83, 92, 113 | 99, 121, 99 | 78, 118 |
| the spare resolver | 35, 58, 45 | 47, 61, 33 | 37, 47, 40 |
| a gateway | 44, 49, 51 | 176, 156, 43 | 167, 145, 137 |
| an executor | 46, 89, 45 | 46, 40, 29 | 39, 38, 40 |
| an archive | 50, 53, 53 | 55, 38, 33 | 63, 38, 40 |
| a poster or a ledger | 34 to 56 | 29 to 35 | not tried |

The refusals, 3,263 in all, came from one gateway. We think that it [took the failover for a flood](retired/telling-overload-from-a-stall.md), as a model of it does. `c3ad3c7` mends that in the model, and there were none in the 11 cuts after it.
Only the sequencers' cuts were repeated.

**Heavier faults** are from the earlier series, at 40,000 a second under `keelhaul chaos`:

| fault | longest wait |
|---|---|
| power lost on a sequencer; a resolver paused; a one-way partition; two of five sequencers killed | under 200 ms |
| 31 executors killed; every copy of one shard killed; a sequencer and an archive wiped | under 200 ms |
| a sequencer 300 ms slow; the sequencers' clocks moved by hours; power lost on a poster, a ledger and a gateway | under 200 ms |
| no majority for 6 s | 6.1 s |
| power lost on every node for 10 s, and again on a resolver as it recovered | 16.6 s |

## Memory (T10)

`close` ran at 80,000 a second for 30 minutes, at `ef4a4c0`, with 4 executors on one shared machine of 32 cores ([its raw results](../benchmarks/results/first-version/one-machine)). Beside it ran a control: the same, but with
no bonds passing between clients (`--mix 30,0,60,0,6,2.4,1,0.5`), so that no account comes to hold anything new.

![Memory over 30 minutes](plots/memory.png)

| MiB, the largest node of its role | after 1 minute | 15 | 30 | the control: 1 | 15 | 30 |
|---|---|---|---|---|---|---|
| resolver | 325 | 466 | 558 | 297 | 307 | 313 |
| executor, of half the state | 192 | 265 | 317 | 187 | 193 | 188 |
| archive | 196 | 196 | 178 | 172 | 224 | 205 |
| sequencer | 130 | 136 | 145 | 141 | 133 | 128 |
| gateway, poster, ledger | 82 | 96 | 92 | 82 | 98 | 94 |

**Resolvers and executors are not level under `close`,** because the state itself grows: every account keeps each new asset that it receives, and all balances are in memory.
The control shows that little else does. To be level they would have to keep cold balances on disk, and the resolver's walk could then wait for one. We did not build that.
The machine was often far overloaded by other work, and 2.4% and 0.9% were refused. An earlier run on four machines of 4 cores, at `5d5c445`, refused 0.004% and grew from 313 to 551 MiB.
The most that we saw on any node at 3,000,000 accounts was 671 MiB.

**At 30,000,000 accounts** T1 held on the reference cluster: p99 29.1 and 30.0 ms, and 77 ms at most. The earlier series' one run had 30 and 69 ms.
A resolver then takes 2.0 GiB, an executor 226 MiB, and no other node over 341 MiB.

## Against TigerBeetle

Three replicas each, alternately on the same three machines of 8 cores, 2 ms apart, with the same transfers over 3,000,000 accounts
and one account in 30%. TigerBeetle is commit `52ad553`. [The experiment's page](../experiments/tigerbeetle/README.md) has the method, and what each does that the other does not.

| three runs, at `ef4a4c0` | Keelhaul | TigerBeetle |
|---|---|---|
| highest rate with p99 ≤ 200 ms | 2,944,000; 3,584,000; 1,884,800 | 120,000; 140,000; 120,000, in steps of 20,000 or more |
| p50 at 80,000 | 7.6; 7.7; 13.7 ms | 23.4; 20.9; 20.1 ms |
| p99 at 80,000 | 13.6; 14.8; 32.6 ms | 118; 128; 110 ms |
| the same, straight after the set-up | 17.3; 117; 110 ms | |
| longest wait when all on the leader's machine is killed, at 20,000 | 120; 168; 151 ms | 412; 680; 382 ms |

**The slow runs straight after the set-up are those that began seconds after TigerBeetle was stopped,** and had given back its 24 GiB. They have a slow moment every two
seconds. The first round had no TigerBeetle before it and no such moments, and in the others they had gone 35 s later. So we put them down to the virtual machines
reclaiming that memory. They made [an earlier comparison](../benchmarks/results/first-version/tigerbeetle/earlier) a draw in p99. In that one TigerBeetle saturated at 196,000 to 253,000 a second.

The transfers are cash only, with no reads alongside, and these runs were not checked against replay. TigerBeetle indexes every transfer for good, which Keelhaul does not.
The raw results are in [benchmarks/results/first-version/tigerbeetle](../benchmarks/results/first-version/tigerbeetle).

## When a cluster pays

The one machine was measured at `6aa6717`, before the last tuning, so it is probably understated.

| highest rate | one machine of 8 cores, one copy of everything | the reference cluster, 128 cores |
|---|---|---|
| `plain` | 1,088,000; 1,094,400; 744,192 | 1,000,000; no more was tried |
| `close` | 280,000; 212,040; 225,720 | 950,000 to 1,296,000 |
| `heavy` | 35,000; 33,250; 35,000 | 337,000 to 357,000 |

One machine carries the close more than twice over. Three machines buy survival. **More executors pay only for rules:** one for each
5,500 a second of `heavy`, and none at all for transfers.

## Against the baseline

Alternately on the reference cluster, for 4 s each. These are the transactions confirmed a second:

| | [`690c314`](baseline.md) | `928c494` |
|---|---|---|
| `heavy`, offered 450,000 | 243,797; 247,412; 243,418 | 356,516; 354,346; 339,155 |
| `close`, offered 1,000,000 | 752,481; 563,294; 600,082 | all, with a p99 of 93, 234, 264 ms |
| `plain`, offered 1,000,000 | 641,010; 856,422; 812,328 | all, with a p99 of 30, 46, 77 ms |

On `plain` the baseline always happened to use the slower of the two resolvers' machines, so that row overstates the gain.

And alternately on one quiet machine of 32 cores; medians of three, with [all six runs](../benchmarks/results/first-version/one-machine.txt) kept.

| | `690c314` | `83f4f29` |
|---|---|---|
| `close` at 80,000: p99 | 26.2 ms (25.2 to 26.9) | 25.0 ms (23.7 to 26.2) |
| `plain`, offered 1,500,000: confirmed | 1,236,037 (867,138 to 1,236,192) | 1,500,000 in all three |
| `close`, offered 700,000 | 596,993 (573,528 to 637,420) | 669,030 (629,279 to 686,257) |
| `storm-groups`, offered 20,000 | 8,372 | 20,000 in all three |

The waits at the close are the same within the noise, and the ranges of `close` at 700,000 overlap a little.

## What would limit 1,000 executors, on paper

1. **The resolver's thread,** first. At 357,000 a second of `heavy` it was 37 to 56% busy, so it feeds 110 executors or more. 1,000 would be of use only
   for rules ten times dearer again, and even then it would handle 58,000 chunks a second, against 3,700 now. Sub-dispatchers, each
   taking large chunks for a group of executors, would lift that. Nothing lifts the one or two million transactions a second of the serial walk.
2. **The wait for the slowest chunk.** With 2,000 out at once, one is always late, and results leave in order.
3. **The archives' feeds:** every executor asks 30 times a second. Shards stop at 256, and copies would have to feed each other.
4. **The ledger,** long before any of these: it carries about 3,900 transactions a second, so every second at the close takes 20 to drain.
