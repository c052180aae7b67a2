# Measuring 0.5 as a whole

Each change for the large register was timed by itself, on a busy machine. This is their sum on a quiet one, in turn with 0.4. [Performance](../docs/performance.md#version-05-on-one-machine) has the method and the figures.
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

Scaled from a seventh, loading would have taken 7 minutes, a restart 53 s, and a resolver 15.6 GiB. [One run at full size](../docs/performance.md#at-full-size) was well under all three.
The assets, the rules and the wait for an anchor do not grow with the accounts, and that run had one archive. But its p99 was over twice a seventh's, which is not traced.
