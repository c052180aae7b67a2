# One core executes

## The problem

Version 0.2's resolver [planned waves](retired/overlapping-waves.md) of transactions on its other cores, so that its own thread only had to take the legs. That took a copy of all records, a way to tell which had changed,
prices worked out in advance, and a second way to execute a transaction. The resolver also asked in eleven places whether a wave was planned. Together that was about 1,100 lines, in the one place where a mistake gives a wrong result.

We decided beforehand that the planner would go if it gained under a fifth on the reference cluster, on both `plain` and `market`.

## The rival

One core executes every transaction. The others decode requests and traces, number transactions, fill chunks and pack blocks, most of it while that core executes.
Nothing has a mode. [Work is shared out](../crates/core/engine/src/workers.rs) if it and the transactions that wait come to a few thousand, and is done in place otherwise.

## Measured

These are capacities in thousands a second, with admission off and a fixed amount in flight. None was checked against `replay`.

| on the reference cluster, one run of 3 or 4 s each | planner | none |
|---|---|---|
| `plain`, each broker with its own connections | 1,633 | 2,047 |
| `plain`, shared connections | 2,466 | 1,410 |
| `market`, own connections | 479 | 901 |
| `market`, shared connections | 587 | 716 |

On `plain` both were held up by the log, which had elections in every run, and a transaction spent only 14 to 19 ms in the resolver. So those rows show that the planner was not the limit, and no more.
On `market` the resolver was the limit in both. The side without a planner also had [the dispatcher's changes](sending-work-twice.md).

| on one machine with one resolver of 8 cores, three runs of 4 s | planner | none |
|---|---|---|
| 32 quiet cores: `plain` | 3,063 to 3,716 | 2,091 to 2,242 |
| `close` at `param` 1 | 1,832 to 1,918 | 1,163 to 1,258 |
| `flat` at `param` 1 | 1,631 to 1,815 | 1,134 to 1,373 |
| `market` with rules of 10,000 instructions | 1,156 to 1,259 | 1,068 to 1,223 |
| `chain` | 4,287 to 4,668 | 3,805 to 3,871 |
| `storm` | 14.1 to 15.2 | 14.3 to 14.7 |
| 16 cores of a busy machine, after more tuning: `plain` | 2,068 to 2,367 | 2,365 to 2,764 |
| `market` with rules of 10,000 instructions | 818 to 933 | 1,043 to 1,276 |

The quiet rows are from [capacities.py](../experiments/engine-cores/capacities.py). **There the planner wins clearly, by about 65% on `plain` and 50% on `close`.** The rival then had steps of 4,096 transactions, which cost it about a fifth
on the busy machine, and it has been tuned since. But we did not measure it on a quiet machine again, and expect the planner still to be ahead there.

## The choice

The planner is gone, and [can be built](../experiments/wave-planner/README.md) from an earlier commit. It is faster only with eight idle cores, rules that cost next to nothing, and a log that keeps up with over two million transactions a second.
No cluster of separate machines has shown it to be faster where the resolver was the limit. A venue on one large machine loses peak capacity on cheap traffic, from some 45 times the close to about 30.

## What made the one core faster

- **Traces are decoded on the workers,** just before their turn. That had been a sixth of the thread's time.
- **Requests are decoded once,** where they are checked against their keys.
- **A movement's legs are filled in where they lie.** The list was returned by value through three calls, and the processor stalled on each copy. `one-core` on `plain` went from between 4.1 and 6.0 million a second, on a busy machine, to 7.4 and 7.8.
- **A rule that lacks a valid trace runs in its turn,** unless such rules have lately cost more than a [forecast](one-forecast.md) would. This came after the runs above, and is described next.

## What limits `market`

Two of its rules ask `holds` about a client. The busiest clients cross those thresholds all the time, so 0.3% of calls are stale at 80,000 a second, and 1.7% with 80,000 transactions in flight.
Each used to start a round of looking ahead, which walked through 512 transactions to find four calls. With 48 [stand-in executors](../experiments/stand-in-executors/README.md), on the busy machine, that gave 332,000 a second.
Running each in its turn gave 469,000, in one run each. Stand-ins sleep where a rule would run, so those rates are too low, and the change has not been run on the reference cluster.

What is left is about 0.8 µs a transaction for executing and dispatching, and 0.4 µs for those re-runs. The target of 1,200,000 a second allows 0.83 in all, so we expected it to be missed. The executors have since
[taken over most of those re-runs](both-answers.md).

## At the close

At 80,000 a second of `market`, on the busy machine, the two resolvers took 9.4 and 11.5 µs a transaction in two runs, against 11.1 and 14.4 before. The executors took 22.9 and 23.5, against 20.8 and 24.8.
Other roles changed between those builds too. The rules are about 70% of the executors' time, and hashing is the largest part of the rest.

## What failed

- **Prefetching four batches deep,** as the planner did. Without plans the list of balances must first be read out of the transactions, and the thread spent as long in all.
- **Cutting no chunks while the engine has a backlog,** so that their reads would be fresher. Stale calls fell only from 1.9% to 1.7%, and the rate did not change.
- **Deciding by the size of the work alone.** A resolver that is behind takes in only as much in a turn as it executes, so each piece of work looked too small to share.
