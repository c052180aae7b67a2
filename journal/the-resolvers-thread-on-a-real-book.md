# The resolver's thread on a real book

The targets were 0.8 µs a transaction on `national`, no stop of over 2 ms while a table grows, and the full book loaded in 5 minutes. **The first is missed.** The third is only extrapolated.

## How it was measured

A whole venue on a shared machine says little about this thread. At 30,000 to 100,000 a second it took 4.6 to 7.7 µs a transaction without reads, as its turns are short, its caches cold and it works the sockets itself.
So [thread_costs](../crates/roles/resolver/examples/thread_costs.rs) feeds one resolver its entries directly, with ids and brokers' keys, and reads the thread's processor time. It has **no rules, sockets or answers to gateways**, so a venue pays more.

    MIMALLOC_ALLOW_THP=0 cargo run --profile quick -p keelhaul-resolver --example thread_costs -- \
        --workload national --accounts 30000000 --ruled-percent 0 --txs 1800000 --bursts 2,6000 --seed 21

These are seeds 21 to 23, with four cores of a busy machine, shortly before d012840c and without the state's last tuning.

| 30,000,000 accounts | µs a transaction | the longest turn, ms |
|---|---|---|
| 300 transactions at a time, all on the one thread | 1.92, 1.58, 1.78 | 1.7, 2.8, 1.7 |
| 900,000 waiting, with the workers' help | 1.57, 1.15, 1.33 | 38, 26, 23 |
| the set-up's 7,085,000 | 2.68, 2.73, 2.52 | 25, 27, 25 |

A resolver that is behind takes steps of 8,192 transactions, which accounts for about half of those long turns. We did not trace the rest.
At the set-up's rate, the full book's 30,000,000 transactions would take this thread 80 s. A whole venue loaded 2,575,000 in 17 s on 9 cores, which would be 200 s. The full size was not run.

## Where it goes

With rules, in a venue at 60,000 a second and before the dispatcher's and the registry's later changes, the profile had no peak:

| | share of the resolver's samples |
|---|---|
| executing, of which half is waiting for prefetched memory | 26% |
| the sockets, TLS and decoding messages | 16% |
| dispatch, of which half was the first touch of each asset | 13% |
| decoding requests, their keys and the registry | 8% |
| reading uncommitted entries ahead | 6% |
| packing blocks and making answers | 6% |

We had suspected the usage meter, the recent requests and the copies of answers. Together they are about 2%.

## What was tried

| change | result |
|---|---|
| Keep the waiting transactions in pages | In a venue that was loading, growing the one queue had taken six samples in a row, or 12 ms. The mean is unchanged: with 5,000,000 accounts and a backlog, 1.03, 1.20 and 1.36 µs before, and 1.12, 1.02 and 1.20 after, in turn. The longest turns were 16-18 ms before and 19-26 after, so this benchmark shows no gain there either. Kept, for its bound. |
| Share work out from 256 transactions on, and not 4,096 | Worse: 1.51 µs against 1.28, in one run. With one small entry at a time there is nothing to overlap, and the thread waits for the workers that it woke. |
| A hash table for uncommitted references; no reading ahead while no asset has a rule; no decoding of outcomes for the usage meter unless a chunk was slow | Each had 1 to 6% of the samples, and is below what we could measure. |
| A thread of its own for the registry | Not built. It would take about a tenth off this thread, and add two wake-ups to every payment's wait. |

## A wrong guess

The benchmark at first showed turns of 7 to 20 ms with only 300 transactions waiting, and we looked for a table that grew. Runs of like samples showed single page faults of 8.5 ms in the allocator: on this virtual machine, that is the first touch of a huge page.
A resolver's process already turns those off for its heap, and the benchmark had not. The table's runs have them off.

## What would reach 0.8 µs

Executing alone takes most of that budget, and is bound by misses. So the rest must leave the thread even when little waits, which needs stages that run freely and not fork and join. Or the state's misses must be taken ahead by a core that shares the cache.
