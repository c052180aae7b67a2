# Executing on all of the resolver's cores

*None of these designs is in use. Since version 0.3 [one core executes](../one-core-executes.md).*

*The waves that won here were slower than version 0.1 on separate machines, and have been [replaced by overlapping ones](overlapping-waves.md). They stay runnable with the other rivals.*

## The problem

Executors ran rules in parallel, but one thread of the resolver ran every transaction's checks and legs. So without costly rules more
cores added nothing. That thread was the limit of `plain` (1,400,000 a second), of `close` (800,000) and of `storm`, whose rules read each
other's charges and so ran on it one at a time. A profile gave 54% of its time on `plain` to checks, legs and waiting for memory, and 24% to encoding and decoding.

## The options

All four were built into the real resolver, with rules, and [stay runnable](../../experiments/rival-engines/README.md).

- **A pipeline.** One thread still executes. Others decode the next entries, pack the last ones and build chunks.
- **Waves.** Up to 8,192 transactions are executed at once on a snapshot, assuming that every leg is paid. The balances that they name are partitioned by account, and
  each partition's core loads its own into a dense array. One serial pass then takes every transaction's legs in order, in that array, and executes again any
  transaction that read something which has changed.
- **Bounds.** Waves, but each partition first runs a lower and an upper bound along its balances. A leg that can be paid at the lower bound needs no serial pass.
  On `plain` that leaves 12% of the transactions. This is the design of [the prototype](../../experiments/prototypes/README.md), except that it does not also decide sure failures.
- **Block-STM's scheduler,** for costly rules that have no valid trace, with legs as deltas. Its rival is *lookahead*: one thread walks ahead through the legs alone,
  marks the balances that unknown charges will change, and the cores run every rule that reads none of those.

## Measured

One machine of 32 AMD EPYC virtual cores ran a real cluster with one resolver, one archive, 10 executors and the load, on seed 71 and 3,000,000 accounts, with its data in memory.
Each workload was offered more than it could take for 4 s, and the figure is what was confirmed. **It is one run of each, and the engine alone varies by a fifth from run to run on this machine,**
so take differences of less than that as none. `close` has its rule at `param` 1, which is the same work for the resolver. `scarce` is `plain` with a market maker that is nearly empty.

    experiments/rival-engines/measure PROGRAM waves 8 plain scarce chain close storm wait

![The rivals' rates against the resolver's cores](../plots/rivals-against-resolver-cores.png)

| thousands a second on 2; 4; 8 cores | one core | pipeline | bounds | **waves** |
|---|---|---|---|---|
| `plain` | 1,516 | 1,866; 1,731; 1,688 | 1,473; 2,083; 2,351 | 1,846; 2,552; **2,563** |
| `scarce` (not on 2) | 1,755 | 1,756; 1,600 | 2,375; 2,415 | 2,581; **2,979** |
| `close` | 835 | 826; 857; 894 | 923; 1,364; 1,553 | 1,064; 1,539; **1,661** |
| `chain` (not on 2) | 3,056 | 3,166; 3,355 | 3,397; 3,006 | 3,610; 3,164 |
| the resolver's CPU for a transaction of `plain`, in ns | 796 | 894; 1,304; 1,962 | 1,502; 2,029; 3,375 | 1,207; 1,669; 2,836 |
| `close` at 80,000 a second on 8 cores: p50 and p99 in ms | | 5.4 and 11.2 | 5.4 and 12.5 | 5.2 and 11.3 |

| `storm`, a second | one core | 2 | 4 | 8 |
|---|---|---|---|---|
| Block-STM | 6,021 | 6,334 | 5,919 | 6,024 |
| **lookahead** | 6,021 | 7,322 | 8,938 | **10,482** |

`heavy` was not run, as its limit is the executors, and neither was `flat`. The raw results are [rivals.jsonl](../../benchmarks/results/parallel-execution/rivals.jsonl).

## The choice

**Waves, with lookahead.** They were the fastest on everything but `chain`, where nothing can be done in parallel and all designs fall back to one thread.

- **The pipeline** is the simplest, and gained a tenth or so. The thread that executes still waits for every cache miss, and now also for lines that other cores hold.
- **Bounds** do shrink the serial pass, but they walk every leg three more times to do it, and a pass over a dense array was cheap already. They are 400 more lines, and
  anything that a plan did not foresee, such as a deposit or an authority's limit, has to end the wave. Waves just execute that one transaction again.
- **Block-STM** learns what a transaction writes only by finishing it. In `storm` two trades in three change the market maker's cash, so they form one chain, and nearly every rule
  first runs once in vain. But only one in three changes it by an *unknown* amount, the charge. Lookahead knows the other legs without running any rule, so its chain is half as long.
  Without a cluster around it, Block-STM did reach 1.35 times one core, against 1.7 to 1.8.

**The price is CPU.** A transaction in a wave is more work, and between phases the workers spin. At the highest rates a resolver keeps all of its cores busy. So waves
begin only when 4,096 transactions are waiting, which at 80,000 a second happens only after a stall.

## Wrong guesses

These figures are of the engine alone: `cargo run --release --package engine-cores -- plain 5000000 1 8`, in `experiments/` at commit `dd212bd`.

- **That the serial pass could look balances up itself.** The first version had no gather phase, and kept a hash table. On 8 cores it made 2,900,000 to 3,100,000 a second, and half of the time was the
  serial pass. A table made for the purpose, without branches, still took 18 ns a lookup. Gathering by account took the lookups off that thread, and with the next two changes gave 3,800,000 to 5,600,000.
- **That waking a thread is cheap.** In these virtual machines it was a tenth of the main thread's time, and lookahead on 4 cores was slower than one core. Workers now stay awake for a millisecond after a phase.
- **That prices change too seldom to matter.** They are one transaction in 1,000, but they hit the popular assets, and voided 3.9% of the plans. A wave now works out its new prices first, and 0.4% are void.
- **That planning is harmless when it fails.** In `chain` every plan is void, and waves ran at half the speed of one core. After a wave like that, the next 200,000 transactions are not planned.
- **That the rest of the resolver was small.** The engine alone takes about 200 ns a transaction on 8 cores, and the resolver in the cluster took 500. Estimating rules' costs was 30 ns of that, and
  packing hardly ran in parallel, because a wave often held only two entries. Both are now shared out in even pieces.
- **That memory is free.** At these rates most roles spent a tenth to a third of their time in the kernel, clearing pages that the allocator had given back a second before. In one comparison,
  offered 2,500,000 a second, the cluster confirmed 1,940,000, and all of them with `MIMALLOC_PURGE_DELAY=-1`. The program now keeps freed memory for 30 s.
- **That the load was not part of the problem.** Each of its threads speaks for all 200 brokers, so at 4,000,000 a second a request held only 20 transactions. Its tick now grows to 16 ms instead of 10, and the threads
  take turns. That makes the highest rates a little easier than they were for version 0.1, unless it is run with `--tick-ms 16` too.

## On separate machines, against version 0.1

Ten virtual machines of 8 cores, about 3 ms apart, with TLS and real disks: two resolvers; three with a sequencer, an archive and a ledger each; two with two gateways and a poster;
two with 8 executors each; and the load. That is not the reference cluster. The machines were uneven: one resolver's core was 1.4 times as fast as the other's, and one sequencer's machine
lost a third of its time to other tenants. Each figure is one run of 4 s from idle, on seed 71, and none was checked against `replay`.

    benchmarks/cost-by-role.py PROGRAM cluster.json --workload plain --seed 71 --rate 1000000 --seconds 4

| confirmed within 200 ms, a second | 84378d3 | with waves | target |
|---|---|---|---|
| `plain`, the most seen | 1,500,000, all that was offered; 1,380,000 of 2,400,000 | 2,050,000 of 2,800,000 | 4,000,000: **missed** |
| `close` at `param` 1, the most seen | 994,000 of 1,000,000 | 1,066,000 of 1,300,000 | 2,000,000: **missed** |
| `chain`, offered 3,000,000 | 2,931,000 | 1,669,000 | no slower: **missed** |
| `storm` | 4,770 of 8,000 | 8,641 of 12,000 | 1.5 times the resolver's core: 1.27 times the faster one, 1.77 times the slower |

A build with timers, and with waves of up to 24,576 on the faster resolver, confirmed 2,460,000 of `plain` and 1,250,000 of `close`. **No run with waves was free of refusals,** not even at 1,000,000 a second, where 2% were refused.
In the run with timers, the gateways gave brokers' shares of execution as the cause. Their ramp from idle was changed just after this build, and we did not run it again.

| a transaction of `plain` at 1,000,000 a second, all nodes of the role together | CPU before, ns | after | bytes sent before | after |
|---|---|---|---|---|
| the load | 1,172 | 1,470 | | |
| gateways | 1,935 | 3,003 | 17 | 26 |
| sequencers | 617 | 1,117 | 70 | 87 |
| resolvers | 1,492 | 8,751 | 171 | 140 |
| executors | 1,924 | 2,610 | 0 | 0 |
| archives | 1,978 | 4,092 | 43 | 43 |
| posters | 1,915 | 2,077 | 0 | 0 |

**So no machine serves more for its CPU than before.** Version 0.2 does more for each transaction: both resolvers execute it, they check its key, and the archives write it to Parquet and to a backup.
But most of the resolvers' figure is workers that spin. The most memory seen was 907 MiB on a resolver and 945 on an archive, both under overload, against 496 and 370 before.

**The bottleneck is still the resolver's own thread, with the sequencers' leader close behind.** The timers split that thread's 370 ns, on the faster machine at 2,660,000 a second:

| serial | ns | shared with the workers | ns |
|---|---|---|---|
| the serial pass | 84 | planning | 55 |
| giving each request its numbers, and checking its key | 35 | gathering | 40 |
| answers, reads and blocks for the archives | 26 | packing | 30 |
| the rest | 34 | committing | 27 |
| | | decoding twice: to authorize, and to execute | 37 |

4,000,000 a second would need 250 ns, and the serial column alone is 179. The serial pass took about 55 ns on an Intel machine with one shared cache, so we think that most of it is lines moving between cores.
The next steps would be to have the workers write the journal, to overlap one wave's serial pass with the next one's decoding, and to decode once. At the same rates the leader's thread was busy for 460 to 500 ns
a transaction, which leaves it nothing to spare. The archives' compactor, which we expected to be the next limit, did not show among the busiest threads.

### Three more changes

Three changes followed from those runs. Waves may hold 16,384 transactions instead of 8,192. Where planning is useless, the workers still pack and survey. And an idle worker pauses between two
looks for work. They were measured together, alternately with the commit before, on the machine of 32 cores, with `measure PROGRAM waves 8 plain chain`:

| confirmed a second | before | after |
|---|---|---|
| `plain` | 2,211,000; 2,602,000; 2,834,000 | 2,990,000; 2,980,000; 3,055,000 |
| `chain` | 2,978,000; 2,805,000; 3,118,000 | 3,220,000; 3,504,000; 3,579,000 |

Every figure above this section is from before them. They were not run on separate machines, so `chain` may well still be slower than in version 0.1.

## How it is checked

The parallel work is fork-join, and no result depends on which worker takes a task. So the simulation runs the tasks on its one thread, in an order drawn from the seed, with waves from two transactions up.
Real threads have [a differential test](../../crates/core/engine/tests/engine/differential.rs): on hostile traffic, with stale traces and with none, 1, 2 and 8 threads must give the results and the state of
one-at-a-time execution, and the same bytes in every block. Five [planted bugs](../../docs/internals/testing.md#planted-bugs) skip one kind of validation each, and it catches all five.
