# The everyday wait

*Two things changed after these runs. The leader's batches went back to one in 2 ms, which [measured better](faster-failover.md#syncing-beside-the-leaders-thread), and the leader [stopped waiting for its own disk](faster-failover.md#the-leaders-disk-again). [Performance](../docs/performance.md) has the waits that hold now.*

**The problem.** With no fault, at 80,000 a second, the first version had a median wait of 17 to 21 ms and a p99 of 30 to 51. Nine one-way trips and one fsync
account for about 10. Its slow seconds were put down to the machines, but nothing could show that.

## First, a way to see

Each request's wait is now divided into [five stages](../docs/operators/monitoring.md#finding-the-cause-of-high-latency), which add up to the whole. No clocks are compared: the
gateway knows when it proposed a bundle, heard of its commit and got its result, and the resolver says how long it had the entry, and how long it waited for executors.
Histograms of the stages do not say what made a *slow* request slow, so the stages of those are summed separately. `benchmarks/trace-waits.py` prints both.

## The delays that were removed

| where | was | is |
|---|---|---|
| the load's own tick | 3 ms | 1 ms, up to 100,000 a second. That is fair as long as both programs are measured at the same tick. |
| a gateway's bundles | one in 2 ms | one in 0.5 ms |
| the leader's batches | one in 2 ms | one in 0.5 ms |
| the resolver's chunks | one in 1 ms, of 10,000,000 instructions | at once, of 5,000,000. They grow when half of the executors are busy. |
| its results | one message in 1 ms | one in each turn of its loop |

A thread's sleep is rounded up to a whole millisecond, so each of those timers cost more than it said.

## Running rules during replication

The plan was to execute an entry before its commit, and to undo it if the leader changed. That needs an undo log for the state and for the registry. But executing
is not what takes the time: the round trip to an executor is. And a trace is a fact about a rule whether or not its entry is ever committed. So the leader now shows
the resolvers each entry as it appends it, and they [only send its chunks](../crates/roles/resolver/src/dispatch/upcoming.rs). Nothing needs undoing.

The chunks need sequence numbers, which are guessed. A request that the log turns down makes the guess wrong, and any broker can send one, so guessing stops for half
a second after each wrong guess. A broker that does so all the time takes this gain from the others, about 2 to 5 ms, but wastes under 5% of the executors' work.

## What the machines showed

[The first series](../benchmarks/results/resolvers/waits-first-series.txt) is of single runs on 11 machines with a round trip of 2 ms, at a tick of 1 ms. That is not the
reference cluster: there were three sequencers, each beside an archive, and eight executors to a machine.

| `close` at 80,000 a second | p50 | p99 | mean of the stage `executors` |
|---|---|---|---|
| commit `84378d3` | 16.6 ms | 36 | |
| with all of the above | 11.6 | 31 | 1.4 |
| chunks only after the commit | 18.6 | 45 | 6.3 |
| no gap at all between the leader's batches | 13.8 | 36 | 2.6 |
| chunks of 2,000,000 | 12.6 | 41 | 2.6 |
| a hedge 12 ms later | 17.9 | 39 | 4.9 |

Runs differ by a few milliseconds for no reason of ours, so only the large differences mean something.

## The quickest executors

Results come in order, so each waits for the slowest chunk before it. Idle executors used to take turns, and one slow machine thus slowed everybody. A chunk now
goes to the idle executor that has lately answered soonest. In [the second series](../benchmarks/results/resolvers/waits-second-series.txt), on 11 other machines, that shortened the
stage `executors` in all four pairs of runs: from 0.9 and 1.6 ms to 0.6 and 0.8 on `close`, and from 2.8 and 5.7 to 2.0 and 2.7 on `heavy`. Hedging 2.5 ms sooner gained nothing.

| second series | p50 | p99 | p99 of the worst second |
|---|---|---|---|
| `close` at 80,000, commit `84378d3` | 19.7 ms | 39 | 55 |
| now, two runs | 16.1, 17.7 | 44, 60 | 64, 127 |
| `heavy` at 40,000 on 32 executors, commit `84378d3` | 21.1 | 33 | 41 |
| now, two runs | 13.4, 13.6 | 30, 28 | 37, 37 |

## What is left

**The median is lower, but the slowest 1% on `close` is no better, and in the second series it was worse.** The target of 25 ms was missed in every run. The stages say
where: a slow transaction now spends 16 to 19 ms in `commit`, and 1 to 4 with the executors. The followers' fsync takes under 1 ms on average, so it is not that alone.
We suspect that the sequencers waited for a core or for the disk beside the archives, on machines of 4 cores, but did not show it. The new version also does more
there, since the archives write the store.

**The first second after a step from nothing to 80,000 is the worst,** in both versions. In three of nine such runs of the new one, some transactions were refused in it
(1,856 to 10,155), and in two of those the sequencers held a needless election. That is not mended.
