# Carrying the minute

**`national`'s minute at 300,000 a second is now carried on three books of four, on a seventh less processor time. The aim was all books, and half the time.**

## The problem

Every whole minute was refused in part. [The machine was full](where-the-time-goes.md#the-whole-minute-on-one-machine-for-3dbb7fe2), and twice a minute a quarter of the traffic turned to a bond with a costly rule.

## The runs

`benchmarks/targets.py national`, with 30,000,000 accounts, release builds and default settings, on virtual machines of 32 AMD EPYC cores that ran nothing else. The builds of one group ran in turn. Only book 1 was tuned on.

| book; traffic seeds | build | refused, % | p99, ms | all nodes, µs | stolen, s |
|---|---|---|---|---|---|
| 1; 8801 to 8803 | 3dbb7fe2, before | 13.2, 3.9, 2.1 | refused | 77, 72, 71 | 156, 14, 4 |
| | 9ad6e864, which only skips loops | 2.1, 1.1, 0.9 | refused, refused, 489 | 69, 70, 69 | 71, 5, 5 |
| 71, 72, 73; 8811 to 8813 | 3dbb7fe2 | 1.2, 2.2, 0 | refused, refused, 684 | 69, 71, 69 | 4, 2, 5 |
| | 0881ea3c, with all that stayed | 0, **2.2**, 0 | 129, refused, 45 | 57, 64, 62 | 2, 3, 2 |
| 1; 8801 to 8803 | fdedba39, with the last fixes | none | **205**, 110, 118 | 61, 61, 59 | 37, 4, 1 |
| 72, at 200,000 for 90 s; 8821 to 8823 | fdedba39 | **1.0, 1.2, 1.2** | 479, refused, refused | 80, 78, 78 | 7, 2, 3 |

The last two rows ran in turn with each other. The third run of book 1 equals serial execution over 26,291,805 transactions. Nothing ran at full size.

## What each change gained

Only the first was timed by itself on a quiet machine. The others are in different roles, so each role's time shows its own. These are book 1's runs with little stolen.

| change | role | µs before | after |
|---|---|--:|--:|
| [Skipping a rule's loops](skipping-loops.md) | executors | 17.3 to 18.0 | 15.4 to 15.7 |
| [Cheaper folding and hashing](executors-beside-their-rules.md), and [fewer chunks sent twice](what-holds-a-surge.md) | executors | 15.4 to 15.7 | 13.6 to 14.1 |
| [Splitting the book by trial](splitting-by-trial.md) | resolvers | 14.5 to 14.7 | 10.1 to 10.4 |
| [Less for the archives](less-for-the-archives.md), and [cheaper reads](what-reads-cost.md) | archives | 15.0 to 15.6 | 10.3 to 11.0 |
| Cheaper reads | gateways | 16.8 to 16.9 | 16.4 to 17.1 |
| None. It gets more of the cores, and so lags less. | referee | 3.0 to 3.4 | 4.4 to 4.5 |

Three things lost: [other allocators](other-allocators.md) gained nothing, [a layer beneath h2](past-the-library.md#why-it-is-not-in-the-product) saved 2 µs and hung sessions, and [the idle class](less-for-the-archives.md#waiting-out-a-burst) kept killed nodes alive.
With the layer and without the class, book 1 had p99s of 230, 47 and 92 ms.

**What it cost.** The resolver's own thread takes 2.4 µs where it took 1.4, since the book now stays whole. Skipping loops brought [a new way to be throttled](bugs/gateway-end-of-skipping-gets-a-broker-throttled.md), which is open. [The bound on debts](bugs/exec-skipped-calls-are-struck-for-their-cost.md) may strike a slow broker 0.1 s later.

## Against 0.5

`benchmarks/steps.py`, with 998d44d5 and a193defb in turn, and the newer build's load. That build still had the layer and the idle class. The host was busy in its third round, with 8.7 s of waits against about 1.

| | 998d44d5 | a193defb |
|---|---|---|
| `chain`, thousands a second | 1,688, 1,841, 1,799 | 1,653, 1,721, 1,297 |
| `storm`, a second | 14,557, 15,615, 15,537 | 15,055, 15,286, 13,787 |
| `market` at 80,000: p99, ms | 9.0, 8.6, 8.8 | 9.3, 9.7, 46 |
| all nodes, µs | 127, 126, 129 | 116, 113, 139 |
| one of three small machines is killed: p99, ms | 17, 26, 45 | 14, 13, 42 |
| refused meanwhile | none | **80**, 0, 0 |

By the medians `chain` is 8% slower, `storm` 3%, and `market`'s p99 9% longer, so each is just within a tenth. We did not find why the 80 were refused.

## What stands in the way

- **Book 72.** It is refused even at 200,000 a second, where the machine has cores to spare on average. We think that its hot bond's rule reads an account in its loop, so that nothing can be skipped. At native C's speed [such a surge needs 20 cores](skipping-loops.md). That was not confirmed.
- **40 µs.** The gateways take 16, of which [the kernel has 4 and the rest is flat](past-the-library.md#what-stands-in-the-way). Rules take 7.6 of the executors' 14, since `cross_check` runs each twice. No part that is left has over 3 µs in one place.
- **25 ms.** The median alone is 18 to 26 ms, with every thread waiting for a core a tenth of its time. [The tail is now in `commit`](where-the-time-goes.md#the-same-again-for-fdedba39).
- **A returning resolver** [copied 880,000 to 1,460,000 a second](copying-blocks.md) on four shared cores. It was not timed on free ones.
- **Not timed again:** cash transfers, `depository`, the attacks, a resolver alone, and how `heavy` scales, which now skips much of its rule.
