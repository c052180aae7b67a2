# Making room on the resolver's thread

*This entry describes version 0.1. In version 0.2 [both resolvers are active](two-active-resolvers.md), so no reads come from a standby, and each [executes on several cores](retired/overlapping-waves.md).*

## The problem

After [the first tuning](where-the-time-went.md), `plain` at 1,000,000 a second kept the resolver on duty 90 to 99% busy, so every
stall of its machine ended in refusals. `close` stopped at 530,000 to 600,000 for the same reason. The walk through the log is serial by design,
so the only ways forward were to give its other work away, and to wait less for memory.

The figure to watch is the thread's busy time a transaction: the growth of `loop_busy_us_total` in `keelhaul status --json`
over a run of `keelhaul bench`. To need few executors, `close` ran with `--param 5` or `--param 1`, which changes nothing for the resolver but the number of chunks.

## 1. A second thread for the sockets

[The runtime](the-runtime.md) has one thread for a reason, but that reason is an executor's single core. A resolver has cores to spare. An *I/O thread* now
does its reads, writes, TLS and checksums. One run each, on a busy machine of 32 cores, in ns a transaction:

| | on duty, before | after | spare, before | after |
|---|---|---|---|---|
| `plain` at 900,000 | 826 | 679 | 811 | 411 |
| `close` at 500,000 | 1,876 | 1,459 | 1,167 | 626 |

The process as a whole used 0 to 6% more. Archives got an I/O thread too, and [two workers](archive-workers.md).

## 2. Encoding, which was a wrong guess

The profile showed allocation, `memcpy` and varints all over, so we decoded traces just in time and without allocating, and stopped postcard
calling `memcpy` for each integer. `close` went from 1,459 to 1,413, which is within the noise. It stays, as it holds less in memory.

## 3. Cache misses, again

A profile on the reference cluster's machines put 15% of the resolver's time in the loop that prefetches, and 13% on finding balances that
rules had read. On the development machine, about two thirds of that loop's time was on the *prefetch instructions themselves*. We had prefetched one transaction at a time, eight ahead, and taken that to be free. Our reading is that in a virtual machine each miss also walks two
page tables, and that the core cannot get far past a prefetch until the walk ends. We had no counters to prove it. Spilled balances also
need a binary search, of which only the first line was fetched.

Now 64 transactions' balances go down their chains of misses together, the searches too. `keelhaul one-core --workload plain`, alternately:

| transactions a second | one at a time | by the handful |
|---|---|---|
| the development machine (Intel) | 4,650,000; 4,858,000; 4,933,000 | 4,209,000; 4,239,000; 4,283,000 |
| a machine of the cluster (AMD) | 3,636,000; 4,125,000 | 4,655,000; 4,914,000 |

**It is 12% slower on one, and 19 to 28% faster on the other.** Had we measured only on the development machine, we would have thrown it away. On the cluster's machine the resolver went
from 67 and 68% busy to 51 and 50% at 800,000 a second of `plain`. That includes a hash table for the streams' names, whose tree had cost 4%.

We also suspected the spills of slowing everything down as they grow. They do not: one core ran 5,000,000 transactions at 3,876,000 a second and 60,000,000 at 3,681,000.

## 4. Reads from the spare

Enclosing a chunk's reads is a second pass over cold memory. Fetching them from 16 shards instead had [collapsed](shards-and-reads.md) under its own messages.
But the spare holds everything too, and is two thirds idle, so a fetch from it is one message. A resolver that is pressed now names the spare as a chunk's only source.
Offered 900,000 a second of `close` on two of the cluster's machines:

| | on duty | spare | p99 |
|---|---|---|---|
| always enclosed | 94%, 98% busy | 36%, 39% | 142, 177 ms |
| from the spare when pressed | 86%, 83% | 47%, 47% | 90, 64 ms |

## 5. Not writing what the next transaction overwrites

A block had one write for each side of each leg. A trade writes the seller's cash three times, and the market maker's, the fee account's and the issuer's
balances were written hundreds of times a block, with the longest numbers. Everyone downstream paid for that: the spare, three archives and every executor.
Now a later write replaces an earlier one. Two runs each, alternately, on the busy machine of 32 cores:

| a transaction | `plain`, before | after | `close`, before | after |
|---|---|---|---|---|
| bytes that the spare sends | 172 | 127 | 205 | 138 |
| ns on duty | 595, 511 | 524, 483 | 1,252, 1,184 | 1,024, 970 |
| ns on the spare | 390, 359 | 280, 258 | 536, 516 | 395, 366 |
| ns on an executor, of a third of the state | 698, 582 | 330, 298 | 1,339, 1,334 | 1,043, 929 |

We expected a hot account now to cost less than a cold one, but on one machine the resolver was about as busy with `close` (64 to 78%) as with `flat` (67 to 76%). The price is that a failed transaction may leave a write that changes nothing.

## On the reference cluster

At 1,000,000 a second of `plain` the thread is now 39 to 72% busy, and nothing is refused. `close` reaches 950,000 to 1,300,000. [The first measurements](first-measurements.md) have the runs.

## Not tried then

Running independent rules of `storm` on the resolver's other cores. Only a third of them lie on the chain through the market maker's cash, so on paper
that could double its rate. And a hashed spill, which would make a search one miss, but takes more memory and loses the order that the state root needs. Version 0.2 [has both](retired/overlapping-waves.md).
