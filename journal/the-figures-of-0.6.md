# The figures of 0.6

**The burst is refused less and its reads now work, but it is not carried, and its processor time did not fall. `chain` and `storm` are an eighth slower.**

## How

Each series had a fresh virtual machine of 32 AMD EPYC cores. *Old* is 998d44d5 and *new* e83bcd6e, which made the load for both. Seeds were new, and no run was discarded.
The burst and `market` used release builds. The kill, `chain`, `storm`, cash transfers and `depository` used builds without link-time optimization, on both sides. None is [guided](a-guided-build.md).
Rows marked * are of c9622e5f's release build, with book seed 31, shortly before the last changes.

| | old | new | verdict |
|---|---|---|---|
| T0 `market`: p99, ms | 17.8 (2.8 s stolen), 9.5, 10.2 | 11.2, 10.4, 10.2 | level |
| T0 a machine of six cores is killed: p99; longest | 51, 21, 46; 91, 38, 75 | 28, 24, 55; 71, 42, 101 | level within much noise |
| T0 `chain`, thousands a second | 1,905, 1,867, 1,856 | 1,637, 1,635, 1,647 | **missed**; cause not found |
| T0 `storm`, a second | 15,766, 12,785, 16,948 | 13,887, 11,529, 14,916 | **missed**; cause not found |
| T0 attacks | | | not timed on a quiet machine |
| T1 | below | below | **missed**: too few cores |
| T2 `national`* | | 400,000: p99 606; 550,000: 20% refused | **missed** |
| T2 `depository`, once | | p99 119 at 100,000 and 191 at 200,000; 24% refused at 300,000 | **missed**; 3 to 13 s stolen, and over 1% of statements failed from 200,000 |
| T5 p99 of feeds; statements; queries, ms | 21,000-32,000; refused; refused | 338-598; 313-578; 80-114 | **missed** |
| T5 lag in each half minute, s: `anchored`; `stored`; `checked` | 25-27, 26-27; 4, 4; 27-29, 40-41 | 23-25, 25-28; 2-4, 4-5; 27-29, 44-46 | `checked` grows; three minutes were not run |
| T9 `market`; `national`, µs | 125-145; 71-72 | 116-124; 71-72 | **missed** |
| T10 p99 at 1,000,000, ms | 35, 43, 36 | 27, 27, 20 | **missed**. Medians rose from 5-6 to 7-9, and the p99 at 80,000 from 4.4-4.9 to 5.6-6.2. |
| T11 µs without; with references* | | 66.4, 63.2, 66.3; 69.0, 66.8, 66.9 | met. The p99 was 36-91 ms without, and 85-293 with. |

**T3, T4, T6, T7, T8, the full size and mirrors under load were not timed on this build,** for lack of time. [The burst in turn](the-burst-in-turn.md) and [Where the time goes](where-the-time-goes.md) have earlier figures. The last steps were not timed one by one either.
T11's runs shared venues, and a venue's second run costs more; references came second in two of the three. First runs alone give 63 to 66 against 67.

## The burst: a minute at 300,000 a second

| seed | | refused | median, ms | p99 | small brokers' p99 | stolen, s | µs | archives | executors | gateways | resolvers | sequencers | referee |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 940101 | old | 2.76% | 80 | missed | 811 | 36.8 | 72.0 | 16.4 | 21.3 | 17.8 | 9.1 | 3.0 | 4.2 |
| | new | 0.45% | 43 | 541 | 537 | 7.3 | 70.6 | 13.5 | 20.0 | 15.9 | 13.8 | 3.6 | 3.7 |
| 940102 | new | 0.68% | 38 | 516 | 385 | 5.6 | 70.9 | 13.6 | 20.0 | 16.3 | 13.8 | 3.6 | 3.5 |
| | old | 0.62% | 59 | 852 | 569 | 9.0 | 71.4 | 15.7 | 20.9 | 17.9 | 8.8 | 3.3 | 4.5 |
| 940103 | old | 1.84% | 59 | missed | 741 | 9.6 | 72.1 | 16.3 | 21.1 | 18.0 | 9.0 | 3.1 | 4.4 |
| | new | 0.73% | 68 | 872 | 791 | 10.6 | 71.6 | 14.7 | 20.4 | 16.0 | 13.9 | 2.9 | 3.4 |

The last run had `--check`, and equalled serial execution of 26,173,234 transactions. The load took 12 to 14 µs more. Old refused some queries and statements, and so did less.
No thread of new ran for over 52% of the time, and the busiest of the gateways, resolvers, executors and sequencers waited for a core for 21 to 31%. Old's resolver ran for 83 to 86%.

[Each second's p99](../benchmarks/results/release-0.6/burst.txt) peaks every ten seconds, as the `close` phase comes round, and all six runs refused in the last second. We take those for costly rules on the hot bond, but did not profile them on this book.
Leaving out three seconds around each peak, the median second's p99 was 64, 64, 96 ms, and 122, 120, 104 in old. **Short runs flatter:** first runs of 10 or 12 s* had a p99 of 36 and 63 ms, with no time for the referee to start. Listing all the assets took a median of 6 to 9 s, and 9 to 12 in old.

## One codegen unit*

It took 63.6, 62.1 and 63.2 µs, and the plain build 66.4 and 63.2 on the first two seeds. The build took 479 s against 303, side by side. About 2% does not pay for that.

## Interfaces

[Performance](../docs/performance.md#commands-and-clients) has the commands' times, from a machine whose other work starved it. **The worst gap is a broker's list of instructions,** at 8,000 to 15,000 a second, where the venue's key gets 170,000. It is linear, and probably a broker's sixteenth of the resolver's time.
A CSV of instructions seemed ten times as slow as one of payments. About half of that was `RUST_BACKTRACE=1`, as a trial parse makes an error for each row.

The clients ran only in a debug build, on four busy cores with their venue, so these are floors, in thousands a second:

| | 2,000 callers | requests of 1,000 | a statement's lines |
|---|--:|--:|--:|
| Rust | 99-124 | 233-281 | 292-447 |
| Python | 15-17 | 39-73 | 53-98 |
| Java | 8-26 | 96-131 | 106-250 |
| Go | 16-35 | 60-104 | 128-190 |
