# What was slow in the first second

**The problem.** At 0.8 of their capacity, many `random` markets were late even with admission off, mostly just after the step from idle. We had put that down to a cold cluster.
To see it, we had every node log its counters, processor time and page faults every 100 ms.

Unless a figure says otherwise, it is from 12 cores of a shared virtual machine, with four executors, 300,000 accounts and admission off. The machine's speed varied by a fifth between runs, and none was checked against `replay`.

**The cluster is not cold.** On one machine it executed at the offered rate from its first 100 ms. The rules of the set-up were compiled, the executors fetched next to nothing, and the load was sent on time. These were the causes:

| cause | what the counters showed | now |
|---|---|---|
| a new module | Its first calls, up to 3,500 in 100 ms, ran on both resolvers. | It goes out with the next chunk. |
| the forecast | It took about half of the leading resolver's time, in turns of up to 20 ms. | It is cheaper, and made less often. |
| the first conflicts | About 2,000 calls run again on the resolver before predictions begin. | unchanged |
| background work | After the first seal, three archives on the same machine took three cores, and executors waited for theirs. | not part of this work |
| the machine | One market missed with its executors fully busy and nothing wasted. They ran about a fifth slower than when its capacity was measured. | nothing to mend |

## A new module

Executors were shown a `set_rule` ahead of their shards, but not an `install_rule`. So a module reached them only after a resolver had executed its installation and an archive had passed that on.
Until then every call ran on the resolver, at first in the interpreter. That put the resolver behind, which delayed the next module further.

A trace names its rule by id alone, and an installation fails if the id is taken. So an executor that ran the wrong module would give a wrong result, where any other wrong guess only costs time.

| option | |
|---|---|
| Send it with every chunk, like a change of price. | A module may be 64 KiB, and chunks go out thousands of times a second. |
| Have each trace carry a hash of its module. | It would allow guessing, but costs every trace, for a rare event. |
| Have the executor fetch it. | That takes a new message and a round trip. |
| **Send it once to each executor, when it is committed and [certain to succeed](../crates/roles/resolver/src/pipeline.rs).** | No format changes. The transactions behind it lose their early start. If the message is lost, things are as they were. |

We chose on paper. [Its tests](../crates/roles/resolver/tests/engine/new_rules.rs) fail without it, and without the check that it will succeed. These runs were built without LTO:

| | p99 before | after | executions a transaction before | after |
|---|---|---|---|---|
| seed 6 at 416,000 a second, two pairs | 237, 142 ms | 128, 96 ms | 1.054, 1.057 | 1.010, 1.008 |
| seed 402 at 100,000, with one change of rule in 1,000 transactions, one pair | 109 ms | 47 ms | 1.098 | 1.016 |

Every executor still compiles every new module for itself.

## The forecast

[The forecast](one-forecast.md) hashed each balance twice for every leg, and waited for each account's memory in turn. It also began again whenever half of it was past, and so went through every transaction twice.
Its long turns made the other resolver take the lead up to five times in 100 ms, and both then sent the same chunks.

It now hashes one word once, prefetches as execution does, and begins again when four fifths are past. Seed 201's capacity went from 264,000, 279,000 and 271,000 a second to 355,000, 344,000 and 341,000, in turn and with LTO.
That includes the other changes on this page. No test fails without this, as it changes only speed.

## Near the executors' capacity

At 330,000 a second of `heavy` on 64 machines, the p99 of a second was 113 to 147 ms, where version 0.1 had 53 to 94. Two things differed. A resolver [put off](sending-work-twice.md) even the hedge of its own chunk by 30 ms whenever no executor was idle,
which near the capacity is always. And chunks reached their full size when half of the executors had a second one, where 0.1 waited until all had.

[Stand-in executors](../experiments/stand-in-executors/README.md) showed the same waits, but varied more from run to run than the options did. So we gave 64 executors [simulated time](../crates/roles/resolver/tests/engine/busy_executors.rs), unequal speeds, and two stalls a second of 20 ms on average.
Their capacity is about 215,000 a second without stalls. Each figure is the p99 in ms of one simulated run of 1.5 s, in which the resolvers' own work takes no time.

| | at 185,000 | at 195,000 | at 240,000, which shows the capacity | chunks at 185,000 |
|---|---|---|---|---|
| as it was | 92 | 84 | 331 | 8,400 |
| chunks grow until every executor has two | 86 | 79 | 333 | 9,900 |
| the sender puts a hedge off only while other work waits for an executor | 83 | 63 | 346 | 8,100 |
| **both** | 56 | 51 | 320 | 9,900 |
| both, with growth by the square | 49 | 44 | 319 | 14,100 |
| growth by the square, and the sender never puts a hedge off | 47 | 44 | 401 | not counted |

The last loses about 5% of the capacity. The one before costs the resolver's thread two thirds more chunks, and that thread is what limits `market`. The price of our choice is more hedges, which were up to 1% more executions here.

With four executors on a machine that was short of cores, the earlier hedges made up to 6% more executions, and the p99 was worse in six of eight pairs of runs. So they apply only from 16 executors on, a number that we did not tune.
[On the reference cluster](../benchmarks/results/real-machines/22-reference.txt) the p99 at 320,000 a second was then 113, 158 and 127 ms, against version 0.1's 132 and 129, and the executors took the same processor time.
**A gap of about 5% remains at the very top:** in one pair of runs, 0.1 kept up with 360,000 and this version did not. We have not divided it between hedges, the executors' hashing and the machines' noise.

## What it costs

These are capacities in thousands a second, with LTO and shared connections, before and after all three changes, but with the earlier hedges still applying to four executors. The versions took turns, while others kept the machine's remaining cores very busy.

| | before | after |
|---|---|---|
| `market` | 148, 165, 149, 164, 172, 159 | 140, 143, 159, 178, 166, 166 |
| `close` | 140, 149 | 144, 144 |
| `plain` | 728, 699 | 692, 722 |
| `heavy` | 18.5, 19.0 | 19.2, 18.7 |
| `chain` | 1,859, 2,034 | 2,052, 1,929 |
| `storm` | 10.9, 11.2, 12.6, 12.0, 13.0 | 3.9, 12.0, 12.2, 11.7, 12.6 |
| `storm-groups` | 21.4, 20.9, 19.8 | 23.1, 20.8, 20.4 |

We could not repeat the one low figure for `storm`, and do not know its cause. In 18 pairs of steps from idle on that busy machine, the two versions' waits could not be told apart: the old one missed 200 ms four times, and the new one three times.

## What remains

On separate machines, with the first two changes, the first second's p99 was 41 to 107 ms in seven runs of five seeds, against 63 to 324 without. That is still up to three times that of later seconds.
Two of those seeds begin with conflicts. We also suspect fresh memory, which a virtual machine gets from its host at 2 ms for each MiB, and of which a resolver takes about 30 MiB in that second. We have not shown it.
