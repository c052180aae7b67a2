# The full book on separate machines

## The question

On one machine of 32 cores, `national`'s burst of 300,000 a second is not carried. At a seventh of the size its p99 is 138 to 309 ms, and on some seeds 2% are refused.
The nodes and the load then use about 20 of the 32 cores, and the resolver's thread needs 2.8 µs a transaction, which is 84% of a core at that rate.
One machine cannot say which of the two is the limit, since the resolver's thread shares its caches and its core's other half with whatever else runs.
It also cannot hold 64 executors of a core each, and its sites are not separate.

So we ask the reference cluster:

1. Does the full book carry the burst when every role has its own cores, 2 ms from the others?
2. Does it still, through the loss of a node and of a site?
3. What is the highest rate of `national` and of `market`, and what do 64 executors give `heavy`?

A resolver needs a machine of 32 GiB for this book, and the third question needs all 64 executors, so nothing smaller answers these.

## The machines

There were 81 shared virtual machines, about 2 ms apart, with 4 GiB for each core. Their processors differ in speed: eight executors replayed `heavy` at 3,700 to 6,100 a second.
Their network is a tunnel that runs on their own cores, and it took over a core of each gateway's machine.

| | machines | cores each |
|---|--:|--:|
| executors, half in each near site | 64 | 1 |
| resolvers | 2 | 8 |
| gateways | 4 | 5 |
| sequencers, with the ledgers, the posters and a clerk | 3 | 4 |
| archives | 3 | 6 |
| the referee, with a clerk | 1 | 6 |
| MinIO, with 23 GiB of disk | 1 | 4 |
| the load | 3 | 8 |

We used two sets of them, for 143 core-hours in all. [The first](../benchmarks/results/release-0.5/reference-cluster-1.txt) ran `2b2a973a`, and [the second](../benchmarks/results/release-0.5/reference-cluster-2.txt) `dde5093a`.
Each part of the load has its own connections for every broker, so the gateways saw 9,000 clients and not 3,000.
The runs are shorter than the targets ask, because the store's disk held only 110,000,000 transactions. They were not made in turn with 0.4.
The referee executed `national`'s batches again as they were anchored, and found none wrong. Nobody compared the clients' own answers with the log here.

## The burst

**The limit is the resolver's thread, and not the sharing of cores.** At 300,000 a second it was 97 to 99% busy on a machine with five idle cores. The executors were a tenth busy.
The largest part of its time, over a quarter, is the wait for memory in `Batch::load`. No other function has a twentieth.

| machines | reads beside the payments | 100,000 a second: p99 | 300,000: p99 | refused |
|---|---|--:|--:|--:|
| first | queries only | 73; 36 | 1,204 then 243; 860 then 86 and 118 | none |
| first | all | 106 | 1,204 | 0.1% |
| second | all, but 20 statements a second | 55; 99; 89 | refused | 9.1%; 4.3%; 3.7% |

"Then" divides the first seconds of the burst from the rest. The second set carried 200,000 a second with a p99 of 156 ms.
Without the broker that lists the assets, it refused nothing at 300,000 in a run of 12 s. That broker may use a sixteenth of the thread, which is about what is missing.
We did not change its share. A run with no reads at all was slower than that one, so the machines' noise is as large as the effect.

**A wrong guess.** The waits of 3 to 5 s at the start of a burst looked like a fault of admission. But the gateway whose log we read had no request slower than 130 ms in those seconds.
The load's machines were dropping 6 to 8% of the packets that they sent, from a queue of 1,000 in front of the tunnel, and TCP then backs off from 200 ms.
With a queue of 30,000, which the second set had throughout, the longest wait in those seconds fell from 3.5 s to 0.7. Real brokers do not share three machines, so these tails say little about a venue.

## Faults

Each fault came once, in one run on each set. The figure is the longest wait, in ms. Calm seconds had up to 150 in the first run, and up to 470 in the second, after a rough start.

| fault | 250,000 a second, queries only (`r4`) | 200,000, with feeds and statements (`h`) |
|---|--:|--:|
| the first site's sequencer is paused for 3 s; killed | 119 | 397 |
| a resolver is paused for 3 s; killed | 655, as it woke | 655, nine seconds later |
| a gateway is paused for 3 s | 293 | |
| a gateway is killed | 856 | 1,221 |
| an executor is killed | 143 | |
| the far site, 30 ms away, is cut off for 3 s | | 155, and up to 860 in the 10 s after |
| the first site is cut off for 10 s; 8 s | 561 | 1,090 |
| it returns | 2,277 | 8,847, and 6,030 refused |

No other transaction was refused, and none was left in doubt. The first run also had a wait of 2,015 ms with no fault, which we did not trace.

**A site's return hurts more than its loss.** In the first run its gateways logged thousands of calls for whose connections they had no room, and closed new connections that had shown no key.
We think that all 9,000 clients connect again at once, through machines whose network is already at its limit, while the site's resolver and archive catch up. We have not separated those causes.

The first run also showed a false alarm. The archive that had been cut off saw batches on the ledger that it lacked, and advised a recovery. It was only behind.

## The highest rates

With `cross_check` off, `market` was carried at 500,000 a second for 10 s, with a p99 of 96 ms. Of 700,000 it confirmed 594,000, and the resolver's thread was again full.
At 80,000 its median was 17 ms and its p99 36. Version 0.3 had 8 and 14 on [other machines of this kind](retired/performance-of-0.3.md), and carried 600,000. A rehearsal of `recover` was reading the store during our runs, and we had no time to run both versions in turn.

`heavy` confirmed 220,000 a second with 16,000 in flight, and 258,000 and 257,000 with 32,000. That is 55 times the mean of those eight executors.

## Clerks

Beside 100,000 a second on shared connections, a coupon to 20,000,000 holders took 85 s, and an allotment of 10,000,000 orders 99 s. The load lasted for the first 60 s of each, and its p99 was 438 and 852 ms.
The store's disk was then nearly full, so 10,000,000 instructions were not tried.

## Recovering from the store alone

After 109,674,131 transactions, the store held about 18 GB. `recover --confirm` had not ended after 600 s, when we stopped it.
A rehearsal showed where the first minutes go. For 170 s it read about 11 GB of the backup and the tables, at 65 MB a second and on a quarter of a core. It then loaded the snapshot, and had 15 GiB when we ended it at 230 s.
The survey grows with the history, and is mostly a wait for the store. Reading its files side by side is the first thing to try.
