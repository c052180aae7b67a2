# The first shards, timed

[Shards and leases](shards-and-leases.md) had been timed only on a crowded machine. So we ran d23bb44e (*old*) and d5409145 (*new*) in turn, on a fresh virtual machine of 32 AMD EPYC cores and 128 GiB that ran nothing else.
The 76 commits between them bring shards, lanes, a new format of blocks and much besides, so no difference here can be put down to one change.

**The resolver alone gained about a tenth, for two thirds more of its processor time. The closing burst is still not carried.**

## How

In a checkout of each commit, for `n` from 1 to 3, old first each time:

    cargo build --release -p keelhaul -p keelhaul-stand-ins
    K=target/release/keelhaul
    benchmarks/targets.py national $K --rounds 1 --seconds 30 --seed $((914270+n))
    benchmarks/resolver.py national $K --seconds 6 --warm-up 2 --rates 400000 --seed $((914280+n))
    benchmarks/targets.py market $K --rounds 1 --seconds 12 --warm-up 4 --seed $((914290+n))

Nothing was tuned on these seeds of traffic. The book's seed was the default. No run was discarded, and the tables are in the order run.

What was shortened or left out:

- The burst lasted 30 s, not 60, so its share refused cannot be set beside [earlier ones](a-benchmark-to-believe.md).
- The resolver alone had 30,000,000 accounts, not 200,000,000. Each measurement took 6 s after 2, not 20 after 5. It was offered 400,000 a second, not the target's 1,200,000.
- `market` ran for 12 s after 4, not 30 after 10.
- No run had `--check`, and neither `depository` nor 998d44d5 was run.
- Each commit made its own load. The workloads' source is the same in both, but that of `keelhaul bench` and the stand-ins differs a little.

**The third pair is disturbed, and the old run more so.** The host stole 51.5 s of its burst. Its resolver alone lost almost none, yet the stand-ins were a third dearer there too, which suggests a slower host. So comparisons below use the first two pairs.

## The burst: `national` at a seventh, 300,000 a second

*Missed* is refused or unknown, and counts as 10 s. Each run's longest was such a miss. Processor times are µs for a confirmed transaction.

| | seed | missed | median, ms | p99, ms | small brokers' p99 | cold p99 | all nodes, µs | load, µs offered | stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| old | 914271 | 5.98% | 112 | 10,027 | 680 | 38.4 | 71.8 | 18.8 | 2.8 |
| new | 914271 | 2.68% | 112 | 10,027 | 1,278 | 20.1 | 70.0 | 19.2 | 3.8 |
| old | 914272 | 1.37% | 118 | 10,027 | 659 | 22.8 | 68.3 | 19.5 | 3.0 |
| new | 914272 | 0.03% | 121 | 1,057 | 922 | 17.5 | 68.9 | 18.8 | 4.9 |
| old | 914273 | **40.6%** | 852 | 10,027 | 10,027 | 17.9 | 100 | 23.1 | 51.5 |
| new | 914273 | **14.4%** | 261 | 10,027 | 2,228 | 35.6 | 78.0 | 20.2 | 11.4 |

The busiest threads, in µs, with the share of the time that each waited for a core. At 300,000 a second, 3.33 is a whole core.

| | resolver | `history-writer` | port | executor | all of the resolvers | of the archives | of the gateways | of the executors |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| old | 2.78, 13% | 2.69, 12% | 2.48, 26% | 1.48, 24% | 9.37 | 20.9 | 18.1 | 16.8 |
| new | 2.35, 24% | 3.03, 3% | 2.38, 27% | 1.48, 23% | 14.1 | 16.4 | 17.6 | 16.6 |
| old | 2.74, 13% | 2.43, 3% | 2.38, 25% | 1.48, 22% | 8.80 | 19.3 | 17.6 | 16.8 |
| new | 2.28, 26% | 2.78, 3% | 2.28, 29% | 1.49, 24% | 13.7 | 16.4 | 17.2 | 16.7 |
| old | 4.16, 16% | 3.91, 2% | 4.26, 20% | 1.87, 19% | 12.8 | 28.6 | 29.9 | 19.3 |
| new | 2.64, 28% | 3.44, 5% | 2.74, 28% | 1.60, 27% | 15.8 | 19.2 | 19.4 | 17.7 |

Millions of transactions behind, as the burst began and as it ended:

| | `anchored` | `stored` | `checked` |
|---|--:|--:|--:|
| old | 1.02 to 6.24 | 0.47 to 1.58 | 1.02 to 8.40 |
| new | 1.01 to 6.05 | 0.20 to 1.38 | 1.01 to 8.71 |
| old | 1.00 to 6.20 | 0.18 to 1.56 | 1.00 to 8.61 |
| new | 1.00 to 6.24 | 0.21 to 1.01 | 1.00 to 8.65 |
| old | 1.01 to 2.93 | 0.21 to 0.22 | 1.01 to 5.27 |
| new | 1.01 to 5.74 | 0.50 to 0.96 | 1.01 to 7.56 |

- New missed less in each pair, but by less than the runs of one commit differ. No run comes near a p99 of 25 ms, and the lags still grow.
- The resolver's thread takes 16% less, but waits for a core about twice as long. Running and waiting together fill over 90% of its time, as before.
- The resolvers take about 5 µs more, and the archives 3 to 4.5 less. All nodes together take the same.
- **Two things got worse:** `history-writer` takes 13 to 14% more, and is now the busiest thread. The small brokers' p99 rose from about 670 ms to 922 and 1,278. We have not looked for the causes.

## One resolver on 16 cores, with stand-ins

Nothing was missed, and at most 0.15 s was stolen from any measurement.

| | seed | capacity, /s | its thread, µs | all its threads | executors | stand-ins | at 400,000/s: median, ms | p99 | longest | its thread, µs |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| old | 914281 | 513,200 | 1.86 | 3.55 | 12.3 | 2.26 | 16.8 | 32.0 | 41.2 | 2.26 |
| new | 914281 | 574,333 | 1.65 | 5.94 | 13.0 | 2.31 | 20.4 | 33.8 | 41.0 | 2.12 |
| old | 914282 | 569,333 | 1.65 | 3.30 | 12.0 | 2.18 | 16.8 | 32.8 | 39.2 | 2.22 |
| new | 914282 | 619,067 | 1.51 | 5.54 | 12.4 | 2.20 | 18.2 | 33.5 | 41.0 | 2.08 |
| old | 914283 | 435,800 | 2.20 | 4.33 | 14.4 | 2.94 | 42.5 | 126 | 141 | 2.38 |
| new | 914283 | 556,333 | 1.73 | 6.18 | 12.7 | 2.37 | 20.9 | 48.9 | 61.4 | 2.13 |

The capacity rose by 12 and 9%, and the two commits' ranges overlap. The target is 2,000,000, at full size.
The one thread is still the limit: it is busy for 93 to 96% of the time, while the whole resolver uses about 3.4 of its 16 cores. At 400,000 a second the latency is no better, and the median is a little worse.

## `market`, 80,000 a second

Nothing was missed.

| | seed | median, ms | p99 | longest | resolver's thread, µs | all nodes, µs | stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| old | 914291 | 4.51 | 9.54 | 23.9 | 8.17 | 129 | 0.69 |
| new | 914291 | 4.67 | 10.2 | 19.7 | 8.02 | 130 | 1.3 |
| old | 914292 | 4.42 | 9.34 | 17.2 | 7.98 | 120 | 0.25 |
| new | 914292 | 4.42 | 9.09 | 17.0 | 7.34 | 125 | 0.15 |
| old | 914293 | 5.28 | 12.8 | 30.7 | 9.30 | 137 | 5.5 |
| new | 914293 | 4.77 | 10.3 | 19.3 | 8.25 | 132 | 0.98 |

These runs show no change. The target of 110 µs is still missed.
