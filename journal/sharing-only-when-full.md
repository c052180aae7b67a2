# Sharing work out only when the thread is full

## The problem

Cash transfers at 1,000,000 a second on three groups of four cores [had become three to seven times as slow](the-burst-in-turn.md) at the p99 as at 998d44d5.
The resolver shared its work out, and split its book, above 164,000 transactions a second or 2,048 waiting. At that rate 2,048 are a stall of 2 ms.

We suspected the resolver, but aacc7161 was slow there too, so we first compared every role. One run of 4 s each, on a machine that had other work:

| µs a transaction | both resolvers | the busier one's thread | gateways | executors | archives | sequencers | median; p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| 998d44d5 | 1.30 | 0.62 | 0.91 | 0.89 | 4.26 | 0.84 | 4.5; 59 |
| split whenever it has work | **2.70** | 0.40 | 0.90 | 0.86 | 3.85 | 0.82 | 11.5; 83 |
| by the thread's time | 1.33 | 0.64 | 0.81 | 0.76 | 3.69 | 0.75 | 4.3; 15 |
| the same, and no role naps | 1.49 | 0.63 | 0.86 | 0.80 | 2.63 | 0.88 | 9.2; 43 |
| no help even with a backlog | 1.47 | 0.76 | 0.91 | 0.87 | 4.23 | 0.85 | 19; 4% refused |

Only the resolvers had grown. The floor is the whole book on one thread, which is the first row. The latencies are weak evidence: 998d44d5 had a p99 of 30 ms in the run before.

## The design

[The gauge](../crates/roles/resolver/src/load_gauge.rs) reads the thread's processor time every 25 ms. Three full windows in a row bring one more step of help, and eight slack ones take one back.
The steps are none, then decoding and publishing, and then the split book.

| cores | full; slack | goes as far as |
|---|---|---|
| up to 5 | 85%; 50% | decoding and publishing |
| 6 or 7, or light traffic | 85%; 50% | the split book |
| 8 or more, and over 164,000 a second | 50%; 25% | the split book |

It goes by processor time, and not by the backlog or the time awake. A thread that is behind for want of a core has both, and its workers would only take more of its cores.
With `sharded_bytes_min=0` the gauge stays at its top, so the simulation and the tests of faults split as often as they did.

We also thought of remembering each step's capacity, and stepping down below it. One spell of slow rules would have made that wrong for good, so it was not built.

## The wrong guess: that 85% is right everywhere

19a7ac2b had only the first thresholds. `national` at 300,000 a second then stayed whole on a machine of 32 cores. These are single runs with the compilers stopped:

| | both resolvers, µs | the thread runs | mean wait in the resolver, ms | median at the client |
|---|--:|--:|--:|--:|
| split, at aaf7d2d3 | about 14 | 42% | 2.9 | 15 |
| whole | 7.8 | 60 to 72%, and waits for a core 11 to 25% | 10 to 20 | 24 to 35 |

That saved 1.7 cores, on a machine that had nine idle, and doubled the wait. We think that traces and reads come in lumps, which queue at a thread long before it is full.
So 573c74a1 added the last row of thresholds, and **the burst costs the resolvers what it did before.**

## In turn with 998d44d5

A fresh machine of 32 cores that ran nothing else, at 19a7ac2b, without link-time optimisation, on new seeds. 573c74a1 changes nothing for these three loads. No run was checked against serial execution.

| | 998d44d5 | by the thread's time |
|---|---|---|
| cash transfers on three groups of four: median, ms | 10.8, 14.5, 18.6 | 16.3, **52.7**, 12.4 |
| p99 | 110, 96, 3% refused | 74, **283**, 124 |
| `market` at 80,000 a second: median | 4.77, 4.80, 4.80 | 5.05, 4.86, 4.93 |
| p99 | 10.6, 14.4, 12.5 | 10.9, 10.9, 11.6 |
| `market` on three groups of six, one killed: p99 | 102, 160 | 115, 111 |
| longest | 147, 258 | 161, 136 |

`market` and the kill are level. Cash transfers are no longer worse in every pair, but **three such pairs cannot show that they are within a tenth.**
That machine was slow: the thread took 0.74 to 0.83 µs even with help, the resolvers 2.0 to 2.1, and the executors 2.9 to 3.4 where ours take 0.8. Both versions were at their limit.

On the same machine we tried to compare five variants of the burst within one run of 50 s, changing every 2 s. Both such runs were overloaded within 10 s and never recovered, with half refused and 10 to 22 s stolen.
Every variant was refused alike, so they say nothing of the variants, and we do not know the cause.

`keelhaul attack decoy` with five attackers, in four pairs on a busy machine, refused no honest broker. Their p99 was 737, 643, 183 and 745 ms at 998d44d5, and 672, 684, 643 and 729 at 573c74a1.
One pair ran `flood`, `last-leg` and `decoy` on one venue, and refused none either: 159, 170 and 422 ms, against 164, 231 and 705. Another such pair, by itself, had 12,499 refused under the new `decoy`. We could not repeat that.

One resolver on 16 cores took only 663,000 a second at 573c74a1, where [it had taken 950,000](the-burst-in-turn.md), and fell 2 s behind at 800,000. The test suite ran beside it, at a load of up to 545.
Its thread took 0.63 to 0.76 µs, as a split book's does, and ran for half of the time. So we think that it was starved, but **that figure needs a quiet run.**

## What the runners' `unsafe` buys

The runners were to be in safe Rust, and the state gained three such blocks for them, one of which only moved. Each keeps the address that a search has found, in [containers](a-layout-for-any-ids.md) that are our own, so no library has a call for it. The safe way is to search again, in a warm cache.

    cargo run --release -p keelhaul-engine --example book_costs -- --accounts 5000000 --txs 2000000 --step 2048 --ruled-percent 0 --cores 4

| ns a transaction on all threads, four rounds in turn | with addresses | searching again |
|---|--:|--:|
| `State::prepare`, on one core | 908, 984, 732, 990 | 1,364, 1,346, 1,630, 1,511 |
| `State::set_balances`: applying writes alone | 511, 460, 563, 654 | 551, 750, 770, 805 |
| `Prepared::prepare`, in the runners | 2,116, 1,511, 1,963, 2,312 | 1,975, 1,998, 2,489, 2,061 |

The machine's load was about 100, so a figure is good to a quarter. The first two lost in every pair. The third shows only beside the same run's time to apply writes, which it cannot affect: 3.3 to 4.1 times that with addresses, and 3.8 to 4.6 without.
It also uses the first one's tables, so removing it would remove no unsafe mechanism. All three stay.

## What still stands in the way

- The split book costs the burst 6 µs a transaction more than the whole one, and nothing here lowered that.
- On the whole book the thread also fills chunks and serves reads, since the workers cannot see a state that changes. Cache misses are a fifth of its profile, and nothing else is over 5%.
- Eight cores count as spare though other nodes may be on them. Nobody has timed three machines of eight shared cores.
- A resolver needs 150 ms of a sudden load to split its book.
