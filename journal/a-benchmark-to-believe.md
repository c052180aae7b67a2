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

**We do not know why two runs of the new build were so bad.** Stolen time does not explain them. The load, which was one program throughout, was also a third dearer, which suggests a slower host. But both began with `checked` 2,100,000 behind, against 1,000,000 for 998d44d5, and were slow in the warm-up already. [Five more pairs](#was-it-a-regression) did not repeat it.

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

## Was it a regression?

We ran 998d44d5 and d1186ca2 in turn on a fresh machine of the same kind, with new seeds and books. d1186ca2 made the load for both. This is every run, in order.
Each p99 of `national` is 10 s, as over 1% was refused. The threads' columns are µs for a confirmed transaction, on each role's busiest thread.

| | seed | refused | stolen, s | `checked` behind at the start | resolver | `history-writer` | port | referee | sequencer | all nodes, µs | cold p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 998d44d5 | 83471 | 20.5% | 58 | 1,030,000 | 3.19 | 3.26 | 2.92 | 1.73 | 1.13 | 77.0 | 68 |
| d1186ca2 | 83471 | 7.2% | 6 | 1,850,000 | 2.98 | 3.08 | 2.56 | 1.86 | 1.07 | 71.2 | 30 |
| 998d44d5 | 83472 | 6.2% | 4 | 1,010,000 | 2.93 | 2.97 | 2.49 | 1.63 | 0.95 | 70.6 | 36 |
| d1186ca2 | 83472 | 7.5% | 4 | 1,850,000 | 3.03 | 2.94 | 2.65 | 1.90 | 1.07 | 71.1 | 39 |
| 998d44d5 | 83473 | 6.5% | 2 | 1,020,000 | 3.05 | 2.83 | 2.60 | 1.65 | 1.00 | 71.5 | 19 |
| d1186ca2 | 83473 | 4.1% | 2 | 1,860,000 | 2.94 | 2.89 | 2.48 | 1.81 | 1.17 | 68.9 | 47 |
| 998d44d5 | 83474 | 4.0% | 1 | 1,000,000 | 2.90 | 2.95 | 2.43 | 1.64 | 1.00 | 69.6 | 21 |
| d1186ca2 | 83474 | 5.9% | 4 | 1,350,000 | 2.94 | 2.78 | 2.54 | 1.71 | 1.10 | 70.1 | 30 |
| 998d44d5 | 83475 | 4.5% | 2 | 1,000,000 | 2.96 | 2.79 | 2.47 | 1.66 | 0.94 | 69.5 | 34 |
| d1186ca2 | 83475 | 5.3% | 6 | 2,290,000 | 2.96 | 2.86 | 2.50 | 1.86 | 1.02 | 69.9 | 38 |

**These runs show no regression in the share refused, nor in the three threads that limit it.** In the four quiet pairs, 998d44d5 refused 4.0 to 6.5% and d1186ca2 4.1 to 7.5%. Neither meets the target.

The backlog of `checked` was a wrong lead: the run that began furthest behind refused 5.3%. So the two bad runs stay unexplained. A slower host is still the best guess, but five runs cannot rule out a rare fault.

Three differences did repeat, and we have not found their causes:

- The referee's busiest thread takes 13% more by the medians, and the sequencers' 7%. Neither is near full, and the referee as a whole takes no more.
- On d1186ca2, `checked` starts 350,000 to 1,280,000 behind `anchored`. On 998d44d5 they start level. `checked` ends 11.1 to 12.0 million behind, against 10.2 to 11.6.
- `anchored` ends nearer: 3.8 to 4.4 million behind, against 7.4 to 7.8 in the quiet runs of 998d44d5.

`market --seconds 12 --warm-up 4` followed, at 80,000 a second on seeds 83476 to 83478. Nothing was refused, and under 1 s was stolen in each run.

| | p99, ms | longest, ms | resolver's thread, µs | all nodes, µs |
|---|---|---|---|---|
| 998d44d5 | 10.6, 9.0, 9.5 | 20, 18, 19 | 8.24, 7.46, 7.56 | 125, 121, 129 |
| d1186ca2 | 10.3, 9.0, 9.6 | 21, 23, 17 | 7.62, 7.95, 7.74 | 127, 129, 128 |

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
