# The burst, old and new in turn

After the resolver's threads, the cheaper messages and the split feeds, we ran 998d44d5 (*old*) and 5bc3f3c8 (*new*) in turn, old first, on a fresh virtual machine of 32 AMD EPYC cores that ran nothing else.
[Where the time goes](where-the-time-goes.md) has the runs on separate machines.

**The resolver's thread takes half as long, and the burst is refused far less. It is still not carried reliably, and cash transfers on small machines got much slower.**

## How

For `n` from 1 to 3, with `K` each program and `D` the new one:

    benchmarks/targets.py national $K --driver $D --rounds 1 --seconds 24 --warm-up 4 --seed $((771300+n))
    benchmarks/targets.py market $K --driver $D --rounds 1 --seconds 10 --warm-up 3 --seed $((771400+n))
    benchmarks/peers.py keelhaul $K --cores 4 --rates 1000000 --seconds 4 --seed $((771500+n))
    benchmarks/resolver.py national $D --seconds 5 --warm-up 2 --rates 800000 --in-flight 40000 --seed $((771600+n))

All are shorter than the targets ask, and `national` has 30,000,000 accounts. Nothing was tuned on these seeds, and no run was discarded.
New's third burst had `--check`, which costs the load a little, and equalled serial execution of 14,886,319 transactions.

## The burst: 300,000 a second

| | missed | median, ms | p99 | longest | all nodes, µs | the resolver's thread, µs | statements' p99 | feeds' p99 | stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| old | 2.0% | 169 | missed | missed | 73.1 | 2.85 | missed | 22,807 | 16.0 |
| new | none | 35 | 158 | 252 | 68.6 | 1.48 | 193 | 9,437 | 5.4 |
| old | 12.3% | 112 | missed | missed | 78.2 | 3.21 | missed | 19,530 | 18.9 |
| new | **2.2%** | 144 | missed | missed | 72.8 | 1.36 | 438 | 14,156 | 13.3 |
| old | 4.0% | 120 | missed | missed | 73.3 | 3.05 | missed | 20,578 | 2.7 |
| new | none | 78 | 311 | 627 | 71.6 | 1.34 | 322 | 11,076 | 1.9 |

The host stole more from old in every pair, which flatters new. Old also refused 9 to 28% of the queries and 19 to 39% of the statements, and so did less of that work. New refused none of either.

| µs a transaction | gateways | archives | executors | resolvers | sequencers | referee | the load |
|---|--:|--:|--:|--:|--:|--:|--:|
| old | 17.2-20.9 | 20.2-21.1 | 17.2-17.9 | 9.9-10.7 | 3.1-3.3 | 2.9-4.3 | 14.2-15.3 |
| new | 17.4-17.7 | 16.3-17.4 | 15.9-17.2 | 14.2-15.4 | 3.3 | 1.3-1.7 | 14.3-14.9 |

**The total hardly moved.** The resolvers' threads cost 4.5 µs more, which is what the archives saved. Part of the referee's fall may be work that it put off.
No thread is over half busy, but each role's busiest waits for a core for up to 30% of the time, as the venue and its load take 26 of the 32. That is what stands in the way on one machine: the target is 40 µs.

## The rest

| | old | new |
|---|---|---|
| `market`, 80,000 a second: median, ms | 4.38, 4.83, 4.58 | 4.51, 5.05, 4.67 |
| p99 | 9.0, 10.0, 9.3 | **10.2, 11.1, 9.9** |
| all nodes, µs | 126, 146, 133 | 119, 136, 124 |
| cash transfers at 1,000,000 a second, on three groups of four cores: median, ms | 8.5, 10.4, 12.3 | **44, 29, 24** |
| p99 | 58, 35, 102 | **266, 232, 324** |
| `market` on three groups of six, while one is killed, once: p99; longest | 29; 67 | **39; 100** |
| one resolver on 16 cores: capacity, a second | | 910,000, 952,000, 976,000 |
| at 800,000 a second: p99, ms | | 78, 37, 42 |

- `market`'s p99 rose by 13, 11 and 6%. A tenth is the most that we allow ourselves, so that is at the limit or over it.
- **Cash transfers are three to seven times as slow at the p99,** with almost nothing stolen. It came with the shards or before: aacc7161 had 311 ms in one run on another such machine, and 7100e135 had 1,417. [On another machine](off-the-ordered-thread.md#four-shared-cores), 46319fcc had only 27 and 44, and we do not know why they differ.
- The kill is one pair, with 3 s stolen from each. Another run, of 7100e135, had 32 and 52.
- 998d44d5 has no stand-ins, so its resolver was not timed alone. The first shards took [556,000 to 619,000 a second](the-first-shards-timed.md), and aacc7161 499,000 in a run in turn with 7100e135, which took 873,000.

## The load's threads

The load took 19 µs a transaction, and takes 14.5. Nearly all of that gain is in the client, and nine tenths of what remains is there and in the kernel. Making the traffic takes 1.5.
With 7 threads for its connections in place of 15, one pair gave 15.6 µs for 18.0, and a p99 of 95 ms for 199. The host stole 2.3 s from the one and 9.5 from the other, so that is weak evidence. It now uses 8 at this rate.
Five machines of eight cores offered 900,000 a second, half busy and at most 39 ms late. We did not try 1,200,000.
