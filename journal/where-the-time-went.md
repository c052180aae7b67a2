# Where the time went

*This entry describes version 0.1, with one active resolver and a standby (the spare). In version 0.2 [both are active](two-active-resolvers.md), and [the leader syncs on a second thread](faster-failover.md#the-leaders-disk-again). [The everyday wait](the-everyday-wait.md) and [Following the bottleneck](cheaper-transactions.md) carry on from here.*

The bottleneck moved seven times. All figures are from the reference cluster ([the first measurements](first-measurements.md)), from
single runs of 8 to 25 s of `keelhaul bench`, with `/v1/status` sampled each second and `perf` on the busiest node. The machines are
shared, and a figure can move by a fifth from one minute to the next, so we went by what a node spent its time on, and not by the
rate alone. That version's final figures are in the first measurements too, on a seed that was not tuned on.

## A transaction's wait at the close

`close` at 80,000 a second, means, from the gateway's two histograms (`commit_us`, `wait_us`) and the resolver's `chunk_lateness_us`:

| stage | before | after |
|---|---|---|
| the load's 3 ms tick, the client, and its round trip | 5 to 6 ms | 5 to 8 ms, unchanged |
| proposal to commit | 6 to 15 ms | 6 ms |
| a chunk's trip, beyond its work | 4.6 to 5.6 ms | 2.6 ms |
| bundling, the chunk's work, the answer | about 5 ms | about 5 ms |

## 1. Reads from the shards

They cost the wait a round trip, and at 313,000 a second of `heavy` a fifth of each executor's core went to the network.
See [shards-and-reads.md](shards-and-reads.md). `heavy` then reached 355,000 a second.

## 2. The log's fsync

The leader spent 50 to 70% of its time in fsync, and a commit meets about three of them: the one under way when the proposal
arrives, the follower's, and the one under way when the acknowledgements arrive. We had planned to move fsync to a thread of its
own. First we timed 700 writes of 5 kB with `fdatasync` on the five sequencers:

| | median | p99 |
|---|---|---|
| at the end of the file | 0.70 to 4.27 ms | 1.4 to 21.2 ms |
| over zeros written before | 0.17 to 0.49 ms | 0.5 to 9.0 ms |

Growing the file is what costs. So the log grows by 256 KiB of zeros at a time, unless writes are large anyway. The mean sync fell
from 1.1-2.7 ms to 0.7 ms, and "fsync before answering" is still one straight line of code. The thread was not built.

## 3. A resolver that never went back to the leader

One run had a median of 24 ms, and the leader was sending to one node fewer than it should. After any hiccup of 50 ms a resolver
turned to a follower, which learns of commits later, and stayed there. It now returns after 2 s.

## 4. One late chunk holds up all behind it

Chunks were sent again when some 25 ms late, about once in two seconds, which is enough to set the p99. A small chunk takes less to
run than to send again, so the idle resolver now runs it itself when it is 5 ms later than usual. That happens 7 to 11 times a second,
and costs 0.6 to 1% more executions. **We could not show a gain in p99 above the noise.** We kept it as it bounds what a stalled executor can cost.

## 5. Cache misses on both resolvers

At 900,000 a second of `plain` the spare was 98% busy, two thirds of it in `State::apply`, and the one on duty 91%. Applying writes in
handfuls with prefetching, and prefetching the directory too, brought them to 75% and 59% at 1,000,000. That overstates the gain on duty, as in
the second run the archives happened to ask the spare (see 6). Huge pages were our first
guess, and were in use already. A longer delay before the allocator returns memory made no difference that we could see.

We also found `plain` sending 39,000 transactions a second to executors when it followed `heavy` on one cluster. The forecast
never forgot a rule that had been removed.

## 6. Four copies of every block

The same build gave 59% busy in one run and 99% in the next. It depended on which resolver the three archives had happened to ask.
The spare now offers itself. That showed two more faults: an archive with one reply of 1 MiB in flight could not take in more than
some 50 MB a second, and so fell behind; and its executors then counted as unusable, which made the resolvers trade places.
Replies are now 3 MiB, and a takeover goes by the executors heard.

## 7. Futile speculation

On `storm` the resolver spent a fifth of its time on messages and traces that were all useless: 4.59 billion instructions of rules
a second, against 5.8 on the same machine alone. It now sends out only a sample while nearly all traces fail, and takes turns of
2 ms instead of 0.7. That gave 5.0 billion, and executions a transaction fell from 1.6 to 1.2.

## Two collapses that only the final runs showed

A resolver that came back from a pause sent the executors chunks that were long settled, and they ran those first, as the oldest. That
caused refusals after 3 of 9 pauses and cuts of the resolver on duty, and after none of 7 once such chunks went last. The other is in [shards-and-reads.md](shards-and-reads.md).

## What came next

That left the resolver's thread 90 to 99% busy at 1,000,000 a second, and the archives' 80 to 100%. See [the resolver's thread](the-resolvers-thread.md)
and [the archive's workers](archive-workers.md). Three stages still batch for 2 to 3 ms each: the client, the gateway and the leader.
