# Measuring 0.5 as a whole

Each change for the large register was timed by itself, on a busy machine. This is their sum on a quiet one, in turn with 0.4. [The figures](#the-figures) are of builds from halfway to the release, and [Performance](../docs/performance.md) has the final ones.
**A seventh of the book now works at 100,000 a second, where 0.4 collapsed. Most targets are still missed, and `market` and `plain` can take more processor time than before.**

## The targets

The targets are for the full book, for minutes of load and with TLS. We ran a seventh, for seconds and without it. So a pass is only a good sign. The reference cluster has five times the cores, which may mend some of the misses. Each verdict is that of the worst run.

| target | verdict |
|---|---|
| a step from idle gets nothing refused, and nothing is worse than in 0.4 | `market` at 500,000 a second passes with `cross_check` off. By default that rate is over the capacity. But `plain`'s p99 is up to 1.9 times 0.4's. |
| 100,000 a second with a p99 of 25 ms, and no wait over 200 | Passes without reads. With them the p99 is 6 ms over. |
| the same at 300,000 | Missed: refusals in four runs of six, and waits over 200 ms in the other two. |
| a node lost in that burst costs nobody over 100 ms | Missed by 43 ms, at a third of the rate. Only a resolver was killed. |
| plain calls at 100,000 a second with a p99 of 40 ms | On a small book, gRPC misses by 18 ms in one run of three. HTTP takes 1.9 to 4.2 times as long. |
| 0.8 µs a transaction on the resolver's thread | Missed 3.7 times over at 300,000 a second, and by more at 100,000. |
| 55 µs of all nodes for `market`, and 7 for `plain` | Missed 2.0 and 2.9 times over. |
| `market` with a median of 3 ms and a p99 of 8 | Missed by 1.2 and 1.9 ms. |
| a resolver in 16 GiB | Unknown. In proportion it would take 15.6. |
| a resolver back in 30 s, and the venue in 45 | Unknown. In proportion they would take 17 and 53 s. |
| the book anchored in 5 minutes | Unknown. In proportion it would take 7, of which the loading is 4.2. |

The proportions ignore what does not grow with the accounts, such as the assets and the base ledger's latency.

## What the runs suggest

We took no profiles, so these are leads.

- **At 300,000 a second, several things are nearly full.** The resolvers' busiest thread takes 83 to 88% of a core, and the archives' 68 to 96%. The nodes and the load take about 25 of the 32 cores.
  The two seeds with refusals are those whose rules cost more, 22 µs against 17. Try more executors first, and `cross_check` off.
- **Gateways are cheaper under a heavy load, and dearer under a light one.** For `market` they take 6.4 µs against 0.4's 10 when offered 500,000 a second, but 33 to 35 against 23 to 27 at 80,000.
  That points to a cost for each wake-up, and not for each transaction. A plain call costs them about half of what it did.
- **Archives are dearer.** They take 24 to 25 µs against 13 to 20 for `market`, and 7.8 to 10.9 against 5.4 to 5.7 for `plain`, which undoes the gateways' gain there.
- **The gain at 500,000 a second comes from cores.** A transaction costs the executors about 20 µs in both versions. But 0.4's four use 4.4 cores between them, and 0.5's use 10.

## Wrong guesses, and what they cost

We wanted 0.4 in turn on `national`, and guessed that it would anchor 3,000,000 accounts in 80 s. It loaded them in 16 to 24 s, but had not anchored them at our limit of two minutes, in any of three runs.
So it was offered no load, and **the only comparison on a large book is with [one earlier run](what-0.4-does-on-a-real-book.md).**

We allowed about four minutes for a turn of 0.5, and cut the runs to fit. It took under three. Ten seconds is less than one batch's period, so we cannot tell whether the store's lag levels off.
The runs of `market` and `plain` began about 4 s after their set-up, and may bear some of its background work while leaving some of their own undone. Compare their costs only with each other.

## Not tried

The full book, several machines or sites, TLS, other faults, `recover`, overload, attackers, audits, `depository`, and clients other than Rust's. We did not look for each workload's capacity, so no step was to exactly 0.8 of it.

## Afterwards, at full size

Scaled from a seventh, loading would have taken 7 minutes, a restart 53 s, and a resolver 15.6 GiB. [One run at full size](#at-full-size) was well under all three.
The assets, the rules and the wait for an anchor do not grow with the accounts, and that run had one archive. But its p99 was over twice a seventh's, which is not traced.

## The figures

The nodes of `keelhaul up` and the load shared a virtual machine of 32 AMD EPYC cores and 128 GiB. Settings were at their defaults, so there were four executors and, on loopback, no TLS.
Each broker had its own connections, and a wait counts from when the transaction was due. Versions took turns in three rounds, on new seeds. A cell gives all three runs, or their range.
[The journal](measuring-0.5.md) holds these figures to the targets.

### A national book

This is `national` at a seventh of its size, with all 1,000,000 assets and 3,000 brokers. Reads are 2,000 queries and 100 statements a second, 100 feeds, and a broker that lists the assets.
The build was `d2d106be`, and [the raw results](../benchmarks/results/release-0.5/a-seventh.txt) give the commands.

| offered a second | refused | median, ms | p99, ms | longest, ms |
|---|---|---|---|---|
| 100,000 for 10 s | none | 4.7, 4.7, 5.0 | 13, 13, 19 | 57, 121, 92 |
| with reads | none | 7.1, 5.9, 6.7 | 31, 21, 30 | 85, 92, 140 |
| with reads for 16 s, while a resolver is killed and returns | none | 7.9, 5.9, 6.1 | 58, 37, 56 | 143, 99, 135 |
| 300,000 for 7 s | none, **4.9%, 1.9%** | 37, 20, 33 | 144, refused, refused | **222**, refused, refused |
| with reads | none, **4.8%, 3.6%** | 80, 49, 57 | **211**, refused, refused | **356**, refused, refused |

Loading the book until it was anchored took 62, 62 and 49 s. In [one earlier run](what-0.4-does-on-a-real-book.md), version 0.4 took 450 s. Of 100,000 a second it then confirmed 11% in time, and 0.7% with reads.

Beside 100,000 a second, the p99 was 23 to 31 ms for a query, 115 to 212 for a statement, and 199 to 257 for a page of a feed. **The list of assets had a median of 4.5 to 6.7 s,** and was refused once.
The store's lag grew from 2 or 3 s to 4 or 5 within each run. [Runs of 20 s](what-holds-up-the-burst.md) on later builds ended with 2 to 6 s.

The killed resolver was healthy again after 1.9 to 2.6 s. The whole venue, stopped and without load, restarted in 6.5 to 7.9 s. On average a resolver's memory peaked at 2.3 GiB, an executor's at 1.8 and an archive's at 1.1.
The last venue's 15,026,658 transactions were then executed serially, and the results and the root agreed. No other run in this section was checked.

| processor time for a transaction, µs | gateways | executors | archives | resolvers | sequencers | the resolvers' busiest thread |
|---|---|---|---|---|---|---|
| at 100,000 a second | 29-32 | 20-27 | 12-15 | 12-14 | 10-11 | 6.2-7.0 |
| with reads | 43-47 | 21-27 | 20-29 | 15-17 | 10-11 | 7.2-7.7 |
| at 300,000, with reads | 16-17 | 17-23 | 12-18 | 8.5-9.0 | 3.1 | 2.8 |

### At full size

This is [one run](../benchmarks/results/release-0.5/full-size.txt) of `00f03ea6` with 200,000,000 accounts and one archive. It was not checked against serial execution.

| | |
|---|---|
| loading the book until it was anchored | 168 s |
| 100,000 a second for 15 s, with reads | none refused; median 12 ms, p99 74, longest **240** |
| the same, while a resolver is killed | none refused; p99 81 ms, longest **211**. It was back after 8.5 s. |
| restarting everything, without load | 14 s |
| memory, on average | 10.3 GiB for a resolver, and 7.6 for an executor. The referee had yet to get the book. |
| disk | 8.1 GiB in all |

### Against version 0.4

The builds were `48b8ed49` and `00f03ea6`, and [the raw results](../benchmarks/results/release-0.5/other-workloads.txt) give the commands. `market` and `plain` had 3,000,000 accounts, and the others 200,000.
By default 0.5 [runs every rule twice](running-rules-twice.md), which 0.4 does not. Bold marks where 0.5 is worse.

| | | 0.4 | 0.5, `cross_check` off | 0.5 by default |
|---|---|---|---|---|
| `market`, 80,000 a second for 12 s | median, ms | 5.2, 6.0, 5.5 | 4.1, 4.2, 4.2 | 4.3, 4.3, 4.3 |
| | p99, ms | 15.6, 16.5, 15.9 | 8.7, 9.9, 9.3 | 9.0, 11.8, 9.7 |
| | all nodes' µs a transaction | 95, 104, 90 | **106, 109, 107** | **121, 123, 124** |
| `market`, 500,000 for 5 s, after a rest | refused | 55%, 53%, 54% | none | 14%, 19%, 15% |
| | p99, ms | refused | 56, 71, 49 | refused |
| `plain`, 1,000,000 for 6 s | p99, ms | 30, 34, 37 | | **55, 44, 69** |
| | all nodes' µs a transaction | 17.7, 17.7, 18.2 | | **20.1**, 17.7, **19.6** |
| `national` without reads, 100,000 gRPC calls a second for 6 s | refused | 3%, 5%, 18% | | none |
| | p99, ms | refused | | 24, 58, 31 |
| the same in HTTP calls | p99, ms | 107, 142, 125 | | 75, 95, **168** |
| | longest, ms | 194, 253, 230 | | 163, 205, **303** |
| `heavy`, 4,000 in flight for 3 s | thousands a second | 28, 26, 35 | 104, 97, 103 | |
| `chain`, 40,000 in flight | thousands a second | 1,964, 1,968, 1,964 | **1,869, 1,909, 1,944** | |
| `storm`, 2,000 in flight | thousands a second | 17.0, 14.9, 15.5 | 17.2, 16.2, 17.5 | |

Version 0.4 also had refusals in one run of `heavy` and all three of `storm`, and 0.5 in one of `storm`.
An executor [now uses several cores](thousands-of-rules.md), so do not expect the gains on `heavy` and at 500,000 a second from executors of one core.
