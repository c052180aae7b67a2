# Background work yields, and a brake bounds it

**The problem.** Work that no broker waits for cost too much, came in bursts, and could fall behind without limit. At 80,000 a second the archives took 16 µs for each transaction, twice what they did in version 0.1.
Posters compressed in bursts, which were the worst seconds on shared cores. One thread wrote all history, at about 350,000 a second. And when the executors' roots fell behind, [a restart took 393 s](a-days-backlog.md).
There were three ways of pacing, for checkpoints, history and hashing, each with its own test for being behind.

Unless a figure says otherwise, it is from one run on 16 cores of a machine that others kept at a load of 40 to 100, with the files in memory, 3,000,000 accounts, and a build without LTO.
Processor times are from `/proc/PID/task/*/schedstat`, over all of a role's nodes.

## A priority in place of pacing

All background work is now a job of [one kind of task](../crates/platform/disk/src/task.rs), whose thread has a low priority. Posters and referees had that as whole processes, until [it starved them](bugs/ops-settlement-starves-on-full-cores.md).
An executor's hashing could move to such a thread because its shard's base stands still at each seal anyway.

We ran every role on four cores, with the load on others, at 25,000 a second of `market` for 40 s. That kept about three of the cores busy. Each row has two runs, which took turns.

| background threads run at | refused | p99, ms | p99 of the median second, ms |
|---|---|---|---|
| the usual priority | 16,046; 4,360 | a refusal; 143 | 25; 32 |
| **niceness 10** | none | 30; 33 | 21; 20 |
| `SCHED_IDLE` | none | 37; 20 | 20; 18 |

The two low priorities differ by less than the runs do. `SCHED_IDLE` gives a thread 0.3% of a busy core, and a thread without privileges cannot take its priority back. An executor of one core that is
full of rules would then never finish a hash, and one that has not hashed takes no more deltas. Niceness 10 gives a tenth, which is about what hashing needs beside the rules of `close`.
We later tried [moving between the two](the-idle-class.md).

[We had tried niceness before](cheaper-transactions.md), and found that it did nothing. That was because Linux compares priorities only within a group, and makes a group for each service or session.
So the unit now comes with [a slice](../deploy/system-keelhaul.slice) that makes one group of a machine's nodes. The runs above were in one session. We have not run the slice under systemd.

The priority has two prices. Nothing paces a checkpoint's writes to the disk any more, though it still syncs each MiB. And on full cores a shard's second root is more often over 2 s late, so that the first is believed alone.

A job is an `async` block whose pauses end its steps, so the simulation can still stop a node between any two. That replaced the state machines of checkpoints, snapshots, merges and the check of the backup. With other duplicates removed, the archive and the history went from 10,389 lines of source to 9,321.

## Where the archives' time goes

In µs for each transaction of `market` at 80,000 a second, with each broker's own connection. The first run lasted 60 s, and the second 150 s.

| | before | after | what changed |
|---|---|---|---|
| taking in blocks and answering, on three threads | 6.9 | 6.0 | Blocks come every 20 ms, where it was 8. A new id is looked for at the end of its page first. |
| checkpoints | 2.9 | 1.1 | One is due when the blocks since are three times the state's size, where it was once. |
| writing history | 4.2 | 2.8 | See below. |
| merging its index | 1.3 | 0.9 | The same. |
| the store's I/O, the backup and its checks | 1.4 | 0.8 | A folder is read directly, and not through two more threads. |
| **all** | **16.7** | **11.7** | |

That is still more than version 0.1's 8, which stored no history. Without history's 3.7 it is about the same. On the reference cluster, one run gave 26 µs where it had been 38.
With 64 executors, five sequencers and TLS, this machine gave 15, and most of the increase was in the threads that work the sockets and answer the executors.

**What is still done more than once,** and why we left it:

- *Each archive makes its own checkpoint.* To copy a peer's would save at most 0.7 µs, and would be a second way to get one, of the kind that [we removed](one-way-to-mend.md).
- *Each archive checks the store,* for 0.5 µs in all. It compares the store with its own files, which no other can do for it.
- *Both posters compress,* for 1.6 µs in all once a backlog has formed. One that stood by would need [up to 25 s](a-days-backlog.md) to take over, and the ledger's slots limit the whole venue.
- *Each archive folds the ids into a registry,* which is a seventh to a fifth of its own thread's time. [Five million ids](five-million-ids.md) has the alternative.

## History on several cores

We expected the encodings to matter most. They matter little. These are from a historian alone, on 4,500,000 transactions of `close` with an id each:

| columns | writing, µs | bytes of the two tables and the index |
|---|---|---|
| all compressed | 3.5 | 84.2 |
| **rising numbers and times not compressed** | 3.1 | 85.8 |
| nor those with a dictionary | 3.0 | 91.9 |
| scattered numbers as differences, and not compressed either | 2.6 | 90.3 |
| scattered numbers split into bytes | 2.9 | 84.0 |

History is kept for ten years, so we took only the saving that costs 2%. The last row is as good, but is a newer part of Parquet for integers, which not every engine reads.
Part of the saving is that the library makes two Zstandard contexts for each column of each row group, and each asks the processor what it can do, which in a virtual machine is slow.

So the rate had to come from more cores. A writer that is behind first *plans* its next files in one quick pass, which finds where each ends and which assets and accounts it adds. Then it encodes up to four full files side by side.
Each level of the index is merged on its own thread. Alone, a historian stored 750,000 to 900,000 a second. In a cluster that carried `plain` at 600,000 a second for 90 s, `stored` was never seen more than 2,200,000 behind.

The same change mends [a store that is slower than the slot](tables-that-prove-themselves.md#where-a-file-ends). Up to 16 ranges share one visit, and only their files of transactions are written one after another.
By count, a range then waits for about two requests, where it waited for 11.

Our first version limited a visit by its transactions alone. The set-up of a venue has few transactions and 12,000,000 legs, so it encoded many full files at once, and the archive took 1,519 MiB. Legs now count too.

## The brake

A low priority can starve, and a restart must make up for all that lags. So archives say how far the sequence may go, and [each gateway](../crates/roles/gateway/src/admission/brake.rs) takes a tenth of the room that is left in each tenth of a second.
The venue then settles at the pace of the slowest work, without a second threshold at which to let go. [The architecture](../docs/internals/threads.md#background-work) has the three limits.

| the brake could | why not |
|---|---|
| have the archives take no more blocks | Executors would get no more deltas, and brokers would wait where they should be refused. |
| shrink the gateways' window | The window follows the throughput, so the two would shrink each other to nothing. |
| refuse everybody, as a full backlog does | One flooder could stop the close. |
| **refuse at the door whoever takes more than it leaves** | |

We chose on paper. The tables delay no restart, so their limit never slows a gateway below 150,000 a second: an outage of the store must not become one of the venue.
A checkpoint's limit holds only while one is being made, since a venue that had stopped would never make the next one due.

With both executors paused and 600,000 a second offered for 60 s, the venue confirmed 15,996,245 and refused the rest. A restart of everything then served after 15 s, and was healthy after 19 s.
The price is that a venue with no executor at all now stops, after 200 s of the close, where its resolvers used to go on alone.

## At full size

These are [one run each](../benchmarks/results/background/quiet-machine.txt), on a machine of 32 cores that ran nothing else, with the files in memory.

**Restarts (T9) hold.** A backlog of 400,730,687 was built in 351 s, with one sequencer, archive and ledger. Of 1,500,000 a second that were offered, a fifth were refused; we did not count how many by the brake.
Under it the slowest role to return was a resolver, in 22 s, and a start of everything was healthy after 16 s. With every disk lost, `recover` took 180 s, where version 0.2 took 45. [We traced that later](recovering-into-a-new-backup.md#where-its-time-goes).

**The lasting rate (T4a) is not shown for `market`.** Offered 600,000 a second for 160 s, the whole cluster on this one machine confirmed 512,000 a second and refused the rest, while it used about 25 of the cores.
The background work kept up with that: no transaction waited over 30 s for `anchored` or `stored`. On 16 busy cores, `plain` at 600,000 a second was stored as it came in three runs of 70 to 90 s,
of which one refused nothing and the others up to 0.2%. The target needs separate machines.

**Memory (T10) holds at the close, and not at the top rates.** These are the peaks, in MiB:

| | gateway | sequencer | resolver | executor | archive | poster | ledger | referee |
|---|---|---|---|---|---|---|---|---|
| `market`, 80,000 a second for 150 s, in sessions with ids (the busy machine) | 59 | 139 | 481 | 157 | 609 | 116 | 55 | 373 |
| `close`, 80,000 a second for 125 s, a gRPC call and an id for each; 2.3% were refused | 88 | 146 | 537 | 145 | 590 | 118 | 47 | 668 |
| `market`, 512,000 a second | 126 | 181 | 839 | 149 | **1,114** | 115 | 49 | 636 |
| `plain`, 1,140,000 a second up to 400,000,000 | 81 | 196 | **1,108** | 311 | **1,284** | 130 | 51 | 714 |

The archive that writes history takes about 400 MiB more than the others at such rates, for the files that it encodes side by side. That is the price of the rate. With the allocator returning memory after 1 s, and not 30,
it peaked at 879 MiB against 1,017, for 7% more processor time, in one pair of runs. We left that, as we could not measure what it costs at the highest rate.
[The archive has since been bounded](#what-an-archive-really-holds).
After 400,000,000 transactions the accounts hold far more balances, and a resolver that restarted there peaked at 1,665 MiB. On 16 busy cores, which could not carry the gRPC load, a gateway reached 816 and 1,181 MiB.

**Ids add nothing to the ledger's entries,** which hold no references. The same 2,000,000 transactions of `close` took 5.46 bytes each in sessions with ids, 5.51 in streams, and 5.56 with a gRPC call and an id for each.
The three ways put them in the log in slightly different orders. These are from the busy machine, with slots of 600 ms, and count the set-up's bytes, as `benchmarks/settlement.py` of 998d44d5 does.

## What an archive really holds

We had blamed the files that are encoded side by side. An allocator that counted bytes by thread showed otherwise. At 600,000 a second of `plain`, no more than 556 MiB were ever in use while 1,041 were resident:
up to 230 on the archive's own thread, 200 for writing history, 120 for a checkpoint and 40 each for merging and the backup. The rest had been freed. The allocator keeps that for 30 s, and apart for each class of sizes.

These are single runs of 90 to 110 s with one archive, on a machine that others kept at a load of 45 to 85. Some ran two at a time.

| freed memory goes back | peak, MiB | µs a transaction |
|---|---|---|
| after 30 s | 1,134 | 4.0 |
| the same, with arenas of 32 MiB | 987 | 4.4 |
| after 1 s, with half the memory for a checkpoint | 897 | 5.1 |
| after 0.1 s | 838 | 5.5 |
| **after 30 s, or every 0.1 s while over 640 MiB are resident** | 772 | 4.7 |

The last costs nothing at the close, where an archive stays under 640 MiB. It is no hard limit, as what is in use still grows with the ids of the last minute.

We also looked again for work to save. At 80,000 a second of `market` the three archives took 12.5 µs a transaction and the posters 2.4, with no backlog yet, and no function had over 4% of that.
The largest parts are writing history (3.0), merging its index (1.1), receiving blocks (2.4) and taking them in (3.5). Two fifths of a poster's time go to decoding what it has just compressed, a check that we kept. Nothing was saved.
