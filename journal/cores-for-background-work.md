# Cores for background work

**The problem.** In the burst on one machine of 32 cores, the resolver, the ports and the sequencers each waited a quarter of their time for a core, though five cores were idle on average.
A returning resolver or executor had tens of thousands of transactions refused. Background work already had [a low priority](background-work.md), but loading had none: it took 16 threads, and a first hash eight more.

**The limit.** Background work needs about 10 µs a transaction, which at 300,000 a second is three cores, and the referee and the compressors take up to three more. The main job could have the other 26 to itself.
But hashing, checkpoints and history come in bursts on many threads, and a burst takes every core that is idle. A priority divides one core, and does not keep one free for a thread that is about to wake.

## The options

[A script](../experiments/scheduling/policies.py) switched the threads of one running venue between policies every 5 s, three times each in a random order. That was d04d7a21 on a quiet machine, with `national` on 30,000,000 accounts at 240,000 a second, which was about all that it could carry.

| background threads | median, ms | p99 of the median second | seconds of 12 with refusals | cores that the ports waited for |
|---|--:|--:|--:|--:|
| as built: niceness 10, and none when late | 46 | 113 | 2 | 2.2 |
| niceness 10 even when late | 67 | 178 | 1 | 2.8 |
| niceness 19, with executors at 3 and archives at 10 | 30 | 90 | 1 | 1.5 |
| as built, and the critical threads at -10 | 35 | 90 | 2 | 0.8 |
| **niceness 10, on the last quarter of the cores** | 35 | 91 | 1 | 1.6 |
| the same, with all of the archives and the feeds there too | 30 | 63 | 2 | 1.8 |
| the same, and workers kept off 12 cores | 30 | 77 | 0 | 1.2 |
| `SCHED_IDLE` | 25 | 49 | 0 | 1.0 |
| `SCHED_IDLE`, with all of the archives and the feeds | 24 | 55 | 0 | 1.3 |

The figures are rough. A backlog passes from one turn to the next, and a policy that puts work off leaves it to the following one, which flatters the idle class.

The idle class did best, [as it had before](the-idle-class.md). But without a privilege a thread cannot leave it, and on full cores it gets 0.3%, so roots would stop in the middle of a hash.
A set of cores needs no privilege and starves nothing, since work that is late keeps its full priority there. Each process takes the same last quarter, so the budget is the machine's, and `up` and `machine` need do nothing.
A node that has its host to itself, or shares it only with roles that no payment passes, uses all cores as before. So does a machine with fewer than eight, and a resolver that loads while no other works.

## What it gains

d04d7a21 and a build with this and [the shared check of lone roots](sharing-the-check-of-a-lone-root.md) ran in turn on that quiet machine, at 230,000 a second, with [this script](../experiments/scheduling/returns.py).
**The newer build also had two changes to the gateway and the client, and made its own load,** so not all of the gain is this one's. The host stole 5 to 21 s from the runs marked *, and at most 2.2 from the others.

| median, p99 and longest, ms | before | after |
|---|---|---|
| no fault, three runs of 12 s | 105, 494, 766*; 50, 191, 420*; 28, 109, 257 | 14, 53, 121; 17, 60, 131; 17, 71, 156 |
| an executor is killed, and returns | 447,246 refused* | 32, 313, 676 |
| it is healthy after | 7.8 s | 9.1 s |
| a resolver is killed, and returns | 51, 322, 635 | 25, 122, 257 |
| it is healthy after | 6.1 s | 6.8 s |

On a machine that compilers kept full, no policy helped: the venue used 16 cores, and its median was 110 to 250 ms under each.

## What it costs

When other programs fill the machine too, the quarter is short. In one such run at 200,000 a second, a returning resolver took 20 s to load, where it takes 4 to 7. Executors' hashes were over 2 s late meanwhile, so the archives began to check lone roots on those same cores, which adds to the shortage.
Nobody was refused, and the p99 was 97 ms. But the venue had one resolver for that much longer. A check could wait while the late executor is still heard, and that is not built.
