# A benchmark that can be believed

## The problem

A study of 998d44d5 found that two published tails were the load's. It dropped 6,000 connections while answers were due, so calm runs ended with a latency of 100 to 150 ms, and 400 to 490 under TLS, against 24 to 60 once that was patched. Its first second was timed too.
The host also stole up to ten cores at times, and no report said so. Making the resolver faster needs better than that.

## What was chosen

- **The connections outlive the last answer.** Statements and listings are awaited too. Before, the listing that the end cut short counted as lost, which made every listing's p99 10 s.
- **The warm-up is part of one schedule,** on the same connections. A second run before the timed one would have left the connections cold. `keelhaul bench` has none unless asked, since its users count what it sends.
- **The load reads `/proc` itself,** once a second. The scripts used to guess the middle of a run, and only some of them looked. Now every report has the stolen time, the waits for a core and each process's busiest thread.
- **Each run starts from a copy of a loaded book.** Running on in one venue would give later runs a longer history, and `depository` days that are past. At a seventh, a run of a minute takes 94 to 101 s from the copy, and 156 to 160 with loading.
- **The resolver's stand-ins leave the executors real.** Without them the resolver would run the rules itself, and never dispatch. One stand-in archive splits the blocks for them.
- **Seven scripts remain of 31,** with four modules, on the tests' launcher. The others are in 998d44d5.

## The baseline

All of this is from virtual machines of 32 AMD EPYC cores and 128 GiB, with TLS. *New* is the source of this change, which has feature level 4 and no work on speed. It made the load for both.

`benchmarks/targets.py national`, 300,000 a second for a minute, in the order run:

| | seed | refused | stolen, s | resolver's thread, µs | all nodes, µs | load, µs offered | cold p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| 998d44d5 | 60601 | 17% | 109 | 3.09 | 75 | 19 | 32 |
| new | 60601 | 7% | 32 | 2.82 | 68 | 19 | 29 |
| 998d44d5 | 60602 | 18% | 102 | 3.22 | 73 | 20 | 20 |
| new | 60602 | **56%** | 48 | 5.92 | 126 | 27 | 140 |
| 998d44d5 | 60603 | 5% | 3 | 2.89 | 69 | 20 | 20 |
| new | 60603 | **60%** | 90 | 6.49 | 131 | 27 | 162 |

**We do not know why two runs of the new build were so bad.** Stolen time does not explain them. The load, which was one program throughout, was also a third dearer, which suggests a slower host. But both began with `checked` 2,100,000 behind, against 1,000,000 for 998d44d5, and were slow in the warm-up already. It may be a regression.

In the quietest run, the busiest threads would fill at 344,000 a second (the archive's `history-writer`), 346,000 (the resolver's) and 396,000 (a gateway's port). So the resolver is not alone. The machine was full too: those threads waited 4, 12 and 23% of the time for a core.

`benchmarks/targets.py market --seconds 12 --warm-up 4`, three runs each, with at most 1.3 s stolen:

| | p99, ms | longest, ms | all nodes, µs |
|---|---|---|---|
| 998d44d5 | 9.1, 9.0, 9.1 | 23, 17, 18 | 115, 124, 116 |
| new | 9.7, 9.3, 9.6 | 18, 17, 18 | 123, 130, 116 |

`benchmarks/resolver.py`, one run each of 6 to 8 s, with under 1 s stolen. 998d44d5 speaks another protocol, so the stand-ins cannot drive it.

| | capacity, /s | its thread, µs | p99 at 0.8 of that, ms |
|---|--:|--:|--:|
| `national`, a seventh | 458,000 | 2.08 | 44 |
| `national`, full size | 479,000 | 1.99 | 709 |
| `depository`, a seventh | 281,000 | 3.47 | 63 |

The capacity is found with bundles of 400, and a rate is offered in smaller ones, which cost more. So at full size 0.8 of it already filled the thread.
On `national` the stand-ins took 2.5 µs a transaction, and their busiest thread would fill at 2,170,000 a second. The executors took 13 to 16 µs, so 16 cores for both will be too few near 1,000,000 a second. Their own threads fill at about 800,000 with two shards.

## What the load costs

It takes 19 µs a transaction at 300,000 a second, which is nearly six cores. These are single runs of 4 s on 3,000,000 accounts:

| offered a second | threads for connections | tick, ms | µs | latest sent, ms | stolen, s |
|---|--:|--:|--:|--:|--:|
| 200,000 | 10, the default | 2 | 27.6 | 10 | 1 |
| 200,000, half refused | 5 | 2 | 21.9 | 24 | 39 |
| 200,000 | 3 | 5 | 15.5 | 40 | 45 |
| a quarter of 1,200,000 | 4 | 12 | 12.4 | 23 | 4 |

So one of four machines needs under four cores for 1,200,000 a second, but a tick of 12 ms adds up to that much to each latency. The host spoiled two of the runs with fewer threads, so the defaults stay.

## What we got wrong

- A listing that began in the warm-up could outlast an overloaded minute, and then none was reported. It is now given up when the timing begins.
- The stand-ins listed the assets as the largest broker, without waiting for each page. In three of the six measurements above the resolver dropped 14 to 26% of the queries, probably that broker's. They now list as a broker of their own, a page at a time. That has not been timed at these sizes.
