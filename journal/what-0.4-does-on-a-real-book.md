# What 0.4 does on a real book

Work on speed needs a starting point, and [`national`](the-national-workload.md) had to show that it finds what an earlier trial had found by hand. It does:
**at a seventh of the book, neither 0.4 nor 0.5 carries 100,000 transactions a second.**

    benchmarks/national.py 48b8ed49 --driver d633df9b --seed 9201 --seconds 20
    benchmarks/national.py d633df9b --seed 9201 --seconds 20

That is 30,000,000 accounts, 1,000,000 assets and 3,000 brokers, each with its own connections. All nodes and the load shared one virtual machine of 32 AMD EPYC cores and 128 GiB.
Every setting was at its default, so there were four executors, and 0.5 ran each rule twice. The load with reads came straight after the one without, on the same venue, and may have met its backlog.

**Each version had [one run](../benchmarks/results/release-0.5/national.txt), and neither was checked against serial execution.** A run takes 13 minutes, and a second one of 0.4 was stopped for lack of time.

| | 0.4 | 0.5 | the earlier trial of 0.4, with another generator |
|---|--:|--:|--:|
| the book is loaded after | 112 s | 93 s | 87 s |
| and anchored after | 450 s | 389 s | 455 s |
| a resolver's peak memory by then | 4,865 MiB | 4,875 MiB | |
| **without reads:** confirmed within 200 ms | 11% | 0.07% | 75% |
| refused | 24% | 32% | |
| unknown | none | 48% | |
| **with reads:** confirmed within 200 ms | 0.7% | 0.02% | 0.5% |
| refused | 52% | 34% | half |
| unknown | 31% | 55% | |
| the median wait for a page of a feed | 12 s | 23 s | |
| the cores' wait for their host, summed over the run | 36 s | 355 s | |

In both versions the median query, statement and list of assets took 10 s, which is what a miss counts as.

## What it shows

- **With reads, 0.4 fails as it did in the trial,** and it takes as long to anchor the book. Three quarters of that time come after the loading.
- **Without reads it does far worse than in the trial.** We expected three quarters in time, and got a ninth. So taking reads off the resolver's thread will not be enough. We took no profile.
- **0.5 did worse than 0.4, and we do not know why.** Its cores waited ten times as long for the host. It also has `cross_check` on, which [fills four executors](running-rules-twice.md#what-the-default-costs)
  even on `market` at 80,000 a second. One run cannot tell these from a regression. Next, run both with eight executors, and 0.5 with the check off too.

## A wrong guess

We allowed ten minutes for a run, and forgot the keys. The script adds 2,800 of them, one call after another, before its clock starts. The stopped run was still at that after 216 s.
