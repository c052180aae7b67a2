# What holds up the burst

**The problem.** A seventh of the national book took 100,000 transactions a second, but at 300,000 some were late or refused. Several threads were nearly full, and we did not know which one mattered.

`benchmarks/national.py` now adds up where the slow transactions waited. In eleven of twelve runs at 300,000 a second, half to three quarters of that time was in the resolver, and under a tenth at the executors.
In the other, the machine's host was short of processors. **So the resolver's thread is the limit, and it still is:** it takes about 2.8 µs a transaction, and has 3.3.

Each comparison below is three runs of each build in turn, on 32 quiet cores, with 30,000,000 accounts and the back offices' reads, for 20 s. None was checked against serial execution.

## Where that thread's time goes

These shares are from profiles on a busy machine, at lower rates.

| | share |
|---|---|
| loading accounts and balances ahead of execution | 15 to 19% |
| copying wide accounts for queries | 10%, and 22% when starved |
| execution itself | 4 to 7% |
| allocation and copying | 7% |
| all else: decoding, keys, ids, chunks, traces, packing, the kernel | no function over 7% |

The profile is flat. To reach 0.8 µs, taking entries in, filling chunks and packing blocks would each need a thread of their own that runs all the time. Today other cores help only behind a backlog of 4,096 transactions, which is already 14 ms of waiting.
We did not build that.

## The first comparison

It had three changes, each in other processes, so their costs can be told apart. The seed was 41.

| change | figure | before | after |
|---|---|---|---|
| An archive gives freed memory back only once it has grown by 192 MiB, or after 10 s. **Kept.** | archives' µs a transaction at 100,000 a second | 21.9, 19.6, 19.3 | 17.0, 18.1, 18.0 |
| | at 300,000 | 19.7, 13.9, 14.3 | 13.2, 12.3, 13.1 |
| | three archives' peak MiB | 3,595, 3,316, 3,352 | 3,781, 3,725, 3,508 |
| Rust's client pings only after 20 ms. **Dropped.** | gateways' µs at 100,000 | 42.0, 44.2, 42.5 | 42.9, 44.0, 43.4 |
| A long scan of a wide account loads 32 leaves ahead. **Dropped.** | both resolvers' threads' µs at 100,000 | 13.6, 14.0, 13.8 | 14.2, 14.2, 14.3 |
| all three | refused at 300,000 | 6.3%, 26%, 2.1% | 2.2%, 2.2%, 1.8% |

The 26% is the run whose host was short. An archive used to give memory back ten times a second above 640 MiB, which a large venue's always are. Up to a quarter of its time went into faulting the same pages in again.

## The second comparison

It had two changes, which both bear on the resolvers. The seed was 42, whose rules are cheaper, and nothing was refused.

| at 300,000 a second | before | after |
|---|---|---|
| a feed's page, median age in ms | 5,767, 4,817, 4,014 | 259, 105, 140 |
| its p99, in s | 11.1, 8.8, 9.0 | 11.1, 10.3, 13.4 |
| a payment's median, ms | 42, 35, 36 | 85, 37, 44 |
| its p99, ms | 293, 242, 138 | 224, 168, 309 |

- **Several stretches of the log at once, kept.** A gateway followed the log one stretch at a time, and each took a question to an archive and up to three to a resolver. In a burst those are slow, so all feeds fell behind. Now up to eight overlap.
  The p99 did not improve. We guess that it is the largest broker's feed, with a quarter of all entries.
- **All reads at one resolver, dropped.** A read is hedged after 20 ms, so in a burst both resolvers serve most of them. We expected the other resolver to gain a tenth of its thread. Payments got no quicker, and their median was worse.

We did not time these two apart, which was a mistake. Feeds that keep up also ask the resolvers more, so the worse median may be theirs, and may hide a gain of the other. [The patches](../experiments/quieter-resolvers/README.md) are kept.

## Wrong guesses

- That pings from 3,000 clients feed each hiccup. Without most of them the gateways cost the same.
- That copying a wide account waits for its leaves. Half of that function's time in one profile was page faults in the answer's buffer.
- That the executors' rules are the limit, as the seeds with refusals had dearer ones. Slow transactions hardly waited for them.
- That `--shared-connections` would let us profile the burst on fewer cores. One thread of the load was full long before the venue was.
