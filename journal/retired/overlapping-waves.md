# Overlapping the waves

*The planner was deleted in version 0.3, and [one core executes](../one-core-executes.md). Intake and packing still overlap execution, and storms are run as described here.*

## The problem

[The first waves](parallel-execution.md) doubled `plain` on one machine. But on the reference cluster they were slower than version 0.1, which executes on one thread:
1,300,000 a second against 1,630,000. At 1,000,000 a second the two resolvers spent 7,638 ns of processor time on a transaction, against 1,196.

All figures here are from eight virtual machines of 8 AMD EPYC cores, 2 ms apart, with TLS and real disks: two resolvers; three with a gateway, a sequencer, an archive and a ledger each; two
with a sequencer, six executors and a poster each; and the load. Other tenants took up to 47% of some machines' time. **Most figures are single runs, and the same run can differ by a third.**

`perf` on a resolver, at 2,360,000 a second of `plain`, showed three things.

- **The stages took turns.** A wave met at up to eight barriers: examining, decoding, surveying, building chunks, planning, gathering, committing and packing. The resolver's own thread did its eighth of each, which was nearly half of its 382 ns,
  and the seven workers spun through all that was serial.
- **Partitioning tripled the cost of a balance.** A planner touched the account's slot to read its record, the stripe's core touched it to gather, and again to commit. Gathering and committing took about 370 ns of processor time,
  where one core that simply takes the legs needs about 120.
- **Spinning is not free here.** The network's threads want about one and a half of the eight cores, and any worker that loses its core holds up the barrier.

## The options

Only the last was built. The figures of the others are estimates from that profile, and from one of `keelhaul one-core`, which takes 240 to 260 ns on these machines.

| | the limiting thread, ns | all threads, ns | |
|---|---|---|---|
| One thread executes, and the others do all the rest at the same time | 290 | 600 | It is the simplest, but execution alone is too slow for 4,000,000 a second. |
| The same waves, with intake and packing beside the serial pass | 220 to 250 | 1,200 | There are still four barriers, and all eight cores must be free at once. |
| Planners hand the serial pass the addresses of balances | 210 | 900 | Planning cannot overlap the pass, which writes the lines that it reads. |
| **One core owns the balances, and the next wave is planned without them** | 145 to 210 | 620 | There is one barrier, and the workers reach it early. |

## The choice

The [engine](../../crates/core/engine/src/lib.rs) is now a pipeline with one fork a step. The resolver's thread runs the serial pass of one wave, directly on the state. Meanwhile the workers
pack the wave before, plan the wave after, and decode, admit and examine the entries behind that. Then they sleep. The overlay, the stripes and all spinning are gone.

- **Planners read a copy of the records,** which is 4 bytes an account, and never a balance. A rule's trace says what it was told of each balance, so the plan takes that as its guard.
  The price: a sweep has no plan, and nor has a cheap rule that reads an exact balance. The serial pass executes those itself, at the speed of one core.
- **A plan is a step older than before,** so it is void if a record that it read changed in this step or the last. On `plain` 1.2% of transactions have no plan that holds, and 1.1% are sweeps and prices.
- **Spills are hash tables.** A binary search is a chain of misses whose length nobody knows beforehand, so it cannot be prefetched a link at a time. A table is two misses.
  It takes about a quarter more memory, and reads and hashing now sort an account's balances.
- **Admission is a job too.** Numbering requests must go in the log's order, but it need not be on the thread that executes.

The engine alone, by `engine-cores plain 8000000`, on one of the resolvers' machines:

| ns a transaction | |
|---|---|
| one core | 247 |
| seven cores, prefetching the slot and the spill a link at a time | 143 |
| and the page table's directory | 142 |
| and the list of what to prefetch, which is in the planner's cache | 125 |
| the same, in batches of 8, 32, 64 and 128 instead of 16 | 99, 107, 115, 111 |
| batches of 32, in waves of 4,096 and 8,192 instead of 16,384 | 131, 118 |
| batches of 32, on four cores | 120 |

The other resolver's machine took 254 to 352 ns in the same minute, against 366 on one core. We do not know why: it matched the first machine in later runs of the cluster.

## Storms

In `storm` every rule reads the market maker's cash, and one in three changes it by its charge. A round of [looking ahead](../../crates/core/engine/src/lookahead.rs) ended at the first such charge,
so it ran three calls, and took as long as the slowest. But only that one call in three has to wait for the one before. The engine now notes which balance most calls read, and
treats the calls that change it as a chain.

| `engine-cores storm`, on 8 cores | times one core |
|---|---|
| a round ends at each link, as measured before | 1.7 to 1.8 |
| one thread runs several links, and then the workers run the calls between them (on the busy development machine) | 1.85 |
| **it runs the next links while they do so** | 2.4 and 2.7 |

The bound is 3.

## Against the resolver's cores

This is the one section that is not from the eight machines. One quiet machine of 32 AMD EPYC cores ran a whole cluster with one resolver, as [the rivals](parallel-execution.md#measured) were measured: seed 71, default settings,
more offered than it could take for 4 s, and the figure is what was confirmed, in time or not. `close` has its rule at `param` 1. [The raw results](../../benchmarks/results/parallel-execution/overlapping.jsonl) are kept.

    experiments/rival-engines/measure PROGRAM overlapping 8 plain chain close storm

![Rate against the resolver's cores](../plots/rate-against-resolver-cores.png)

| thousands a second, two runs | one core | 2 | 4 | 8 | the first waves, on 8 |
|---|---|---|---|---|---|
| `plain` | 1,453; 1,446 | 2,550; 2,643 | 4,231; 4,524 | 3,961; 3,881 | 3,000 |
| `close` | 953; 834 | 1,105; 1,349 | 1,792; 2,169 | 2,107; 2,345 | 1,661 |
| `chain` | 3,507; 3,333 | 3,657; 4,398 | 4,467; 4,338 | 3,738; 4,832 | 3,500 |
| `storm` | 5.7; 6.0 | 7.9; 8.8 | 11.5; 11.2 | 14.0; 13.5 | 10.5 |
| the resolver's CPU for a transaction of `plain`, in ns | 840; 840 | 839; 812 | 857; 811 | 983; 1,004 | 2,836 |

Four cores treble `plain` for no more processor time than one spends. Eight add nothing to that, as the serial pass is then the limit, but they do help `close` and `storm`.
In a third run on 8 cores, `close` made 2,282,000 and `flat` 2,127,000, so a hot account still costs nothing. `scarce` made 4,162,000, and `close` at 80,000 a second waited 5.1 ms at the median and 10.8 at p99,
against 5.2 and 11.3 before. `one-core` ran 5,707 of `storm` there, so the cluster is 2.4 times that.

The other workloads were run later, six times each at `0275839`. The table has [the least and the most](../../benchmarks/results/parallel-execution/other-workloads.txt).

| thousands a second | one core | 2 | 4 | 8 |
|---|---|---|---|---|
| `scarce`, where the hot account is nearly empty | 1,554 to 1,858 | 2,447 to 2,719 | 4,268 to 4,569 | 3,906 to 4,606 |
| `flat` | 840 to 1,053 | 1,338 to 1,656 | 2,069 to 2,360 | 2,009 to 2,172 |
| `heavy`, which its ten executors limit | 54 to 58 | 53 to 59 | 56 to 60 | 54 to 62 |

## On separate machines

One run each of 3 or 4 s, at default settings, with `benchmarks/cost-by-role.py`. The columns were measured over an hour and a half, in which the other tenants' load changed greatly, and other roles changed too.
The last column is from a build without link-time optimization.

| thousands a second within 200 ms | version 0.1 | the first waves | now | target |
|---|---|---|---|---|
| `plain`, offered 2,000 | all | all | 1,951 | |
| `plain`, the most seen | not sought | 2,301 of 2,500 | 2,960 of 4,000 | 4,000: **missed** |
| `close` at `param` 1, the most seen | not run | 1,120 of 1,200 | 1,290 of 2,000; and 1,700 of 1,800 with windows widened | 2,000: **missed** |
| `chain`, offered 3,000 | 1,876 | 1,030 | all | no slower: met |
| `storm`, offered 12 | not run | not run | all | 1.5 times the resolver's core, which ran 5.6 to 7.1: met |

| a transaction of `plain` at 1,000,000 a second, all nodes of the role together | CPU in 0.1, ns | with the first waves | now | bytes sent now |
|---|---|---|---|---|
| gateways | 1,389 | 1,625 | 1,878 | 20 |
| sequencers | 1,018 | 1,432 | 1,180 | 115 |
| resolvers | 1,196 | 7,638 | 3,160 | 157 |
| archives | 2,355 | 3,531 | 2,404 | 43 |

**The resolvers still cost more than in version 0.1.** Both now execute, and at this rate the waves are too few to overlap. At 3,000,000 a second they spend 1,855 ns, and the first waves spent 4,058 at 2,360,000.
On `close` at 400,000 a second they spent 6,569 ns, which is *more* than the 4,356 of the first waves. The executors took 29% longer for the same work in that run, so a slower hour explains part of it, and we did not trace the rest.

The most memory seen was 735 MiB on a resolver and 816 on an archive. In earlier runs of over 30,000,000 transactions under overload, a resolver reached 845 and 899.

**Where the resolver's thread spends its time,** by timers in a build without link-time optimization, with brokers' windows widened. `close` had a rule that does nothing, and was sent to the executors all the same.

| ns a transaction | `plain`, at 4,200,000 a second | `close`, at 2,050,000 |
|---|---|---|
| the serial pass | 165 | 187 |
| waiting for the workers, or helping them | 15 | 72 |
| building chunks, with their balances | | 86 |
| surveying and cutting | 4 | 56 |
| counting rule calls | 2 | 31 |
| all the rest | 50 | 60 |

**What is left.** On `plain` the limit is the serial pass, and about half of that is waiting for memory in spite of prefetching. On `close`, surveying and building chunks are still forks of their own, and the second has to be, because it reads balances.
With the real rule, 2,000,000 a second also needs about 50 of these executors' cores to be busy all the time, which we did not have.

**The first seconds are slower.** In the timed run of `plain`, the first 8,000,000 transactions went at 2,700,000 a second, with the resolver's thread idle for over a quarter of the time, and the next at 4,200,000. Queues and caches
in every role are growing then, and on these machines the first touch of 2 MiB takes 4 ms. So a run of 3 s from idle shows less than the cluster sustains.

**`heavy`'s worst second is not mended.** At 25,000 a second on 12 executors it was 93 and 77 ms, against 53 in one run of version 0.1. In the second run the gateways' logs put the worst on a commit that took 70 ms,
and the next worst on the executors, for 34 and 41 ms. One of those was the first second, when every executor interprets the rule until it is compiled. Compiling a rule when it is installed might remove that, and was not tried.

**With faults.** At 1,000,000 a second of `close` at `param` 1, one resolver was paused for 0.7 s, and then the other was killed and restarted. That was run before brokers' windows were redesigned, and after.
Both times all results and the root equalled one-at-a-time execution, for 7,908,057 and 8,773,843 transactions, and no outcome was unknown. The first run refused 1,115,549 over five seconds, and we did not trace why.
The second refused 249,763, all in its first second, and after that nobody waited over 166 ms.

## Wrong guesses

- **That the partitioned state was what made waves fast.** It made the serial pass short, 60 ns, and that is what we had been watching. The pass is now 140 to 180 ns in the cluster, and the resolver is faster, because little else is left on its thread.
- **That the workers had to spin.** That was true of phases of 0.4 ms with the resolver's thread waiting for them. Now it has 2 ms of its own work to do while they wake.
- **That executors could be made much cheaper.** With a rule that does nothing, a transaction costs the executors 2.7 µs in all, and 0.85 of that is following their shards. So a call costs about 4 µs beyond its rule, which takes over 40 in `close`.
  That is a chain of 9,000 divisions, each of which waits for the last.

## How it is checked

As [before](parallel-execution.md#how-it-is-checked): the simulation runs a step's tasks on its one thread, in an order drawn from the seed, with the serial pass anywhere among them. The differential test of real threads now also takes back
transactions that were planned, and breaks waves off with another node's block or a restart. Two more planted bugs let a plan outlive a record's change in the step before, and let the planners' copy miss a block.
