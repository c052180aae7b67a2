# Counting what a request costs

**The problem.** In [the burst](the-burst-in-turn.md) the gateways took 17 µs a transaction and the load 14.5, a third of the machine. [The last attempt](what-a-message-costs.md) found a flat profile.
We suspected needless packets, so this time we counted. We also asked why a query's p99 was 68 to 142 ms, why a listing of the assets took 15 s, and whether the gateway had raised `market`'s p99.

All runs are from one virtual machine of 32 AMD EPYC cores. *Crowded* ones shared it with compilers. In *quiet* ones those were stopped, but other tests were not.
A quiet run takes about a third more processor time than a crowded one, as its batches are smaller, so only like runs compare. [Two patches](../experiments/counting-messages/README.md) have the counters and the switches.

## The counts

These are the means of 13 seconds of one crowded burst of aaf7d2d3, with a median of 51 ms.

| a second, at 300,000 transactions | | the least possible |
|---|--:|---|
| requests | 57,500 | the workload's |
| messages that brought them | 41,400 | fewer only by lingering, which was at its limit of 8 ms |
| messages with answers | 38,900 | the same |
| lone pings; lone pongs | 1,150; 2,100 | none |
| requests sent twice | 160 | none |
| calls: queries, statements and pages | 2,150 | 2,100 |
| the client's driver woke; of that by its timer | 104,000; 13,500 | 96,400 |
| TCP segments, with those between nodes | 155,000 | about 95,000, and their acknowledgements |

- **There is little to remove.** A message is one write and one read at each end. In a separate run the clients made 16,500 writes and 15,000 reads, and the gateways 16,000 reads. The windows are of 2 and 16 MiB, so their updates are rare.
  There is half a segment for each transaction, where we had believed in more than one. A small broker's answer needs an acknowledgement of its own, since its next request is too far off.
- **A message and its answer cost a gateway 36 µs, and the client 42,** by the slope over those seconds. That is 3.2 cores. Another 1.2 at each end do not follow the messages: transactions, queries, feeds and assets.
- **The exception is a sudden rise in the wait.** In the burst's first second, when the median went from 12 to 50 ms, the clients sent 29,100 pings about late requests and 7,750 copies. That was nearly 60% more messages, just when the queues formed.
- We did not count allocations or copies again. The allocator is about 7% of the serving threads, and `memmove` 3 to 4.

## What each change gained

| change | gain | measured by |
|---|---|---|
| Huge pages in a gateway that 400 brokers have connected to, and in such a load | 11 to 20% of the serving threads, for 96 MiB | one venue with a gateway of each kind and 3,000 equal brokers, in each of 11 seconds. The load was not measured alone. |
| Such a load's threads nap for 0.4 ms before they sleep | 9% of them and 4% of the gateways' serving threads when quiet, and 4% and nothing when crowded. The waits showed no difference. | switched every few seconds, in two bursts. Single seconds differ by more. |
| A query's balances are encoded from the resolver's bytes, with no map and one hand-over less. The client reads the usual entry directly. | The maps, 6% of the gateway's blocking threads, left the profile. | profiles |
| A feed's movements are typed directly, where each was written as JSON and parsed again | The parser, 5% of those threads, left the profile. | profiles |
| The client decodes a reply outside the stream's buffer, and writes a lone slice with `send` | about 1.3% and 1% of the load's connections | profiles |
| A message is measured once less before it is encoded. A small request is packed in a buffer that its thread keeps. The load keeps no million records of assets. | The load's memory fell from 1,550 to 780 MiB. The rest was not measured. | |

Two quiet bursts show all of it together, but the feeds and the resolver changed between them too, and each was run once.

| µs a transaction | median, ms | gateways | the load | the warm-up's p99, ms |
|---|--:|--:|--:|--:|
| before, at 19a7ac2b | 24 | 17.6 | 14.9 | 13 |
| after, with the naps switching | 20 | 15.0 | 11.7 | 28 |

The second had 31 seconds with a p99 of 23 to 94 ms, and then refused 38,491 transactions in its last. No read took over 90 ms meanwhile, so the queue was behind the gateways. We did not find where.

**Huge pages have a price.** The two gateways spent about 2 s clearing them, which would be 5 ms for each page of their memory. That falls where memory grows, and may be why the warm-up was slower.
So a venue with few brokers, such as `market`'s, stays as it was. The earlier trial had found nothing, but had not checked that it got the pages. This one had 256 of its 285 MiB in them.
To touch them ahead, as the state does, would need an allocator of our own.

## Naps, and `market`

`market` at 80,000 a second on 300,000 accounts, quiet, with the variant changing each second. Each figure is the median of six seconds.

| naps | median, ms | the gateways' cores |
|---|--:|--:|
| up to 1 ms, by the time of a commit | 4.61 | 2.86 |
| 250 µs | 4.51 | 2.94 |
| those two, with none for the state machine | 4.16, 4.57 | 2.96, 2.89 |
| the first two, with the state machine on a serving thread as in 998d44d5 | 4.25 and 4.16; 4.27 and 4.02 | 2.50 to 2.57 |

Like variants differ by 0.25 ms, and single seconds' p99s ran from 6.5 to 71 ms, so **this cannot say whether the gateway raised the p99.** The client did not, since both versions were timed with the same.
The state machine's own thread costs a third of a core here, and perhaps 0.3 ms. We kept it: in the burst it takes 0.37 of a core, beside serving threads that take as much.

The longer naps saved 2% of the serving threads in the burst, which is within the noise, and they lengthen four hops just when commits are slow. So they are gone. On four cores a gateway's threads are again those of 998d44d5.

## Queries and listings

**The slowest 1% of the queries are the wide ones.** One in 15 reads an omnibus account, and together they bring 1,600,000 balances a second.

| balances, in the crowded burst | share | median, ms | p99 |
|---|--:|--:|--:|
| up to 1,000 | 93% | 17 | 49 |
| up to 30,000 | 5.3% | 23 | 58 |
| more | 1.2% | 38 to 54 | 94 to 118 |

Even a small one took 17 ms there, as it passes about ten threads, each of which waited for a core a third of the time. In the quiet bursts all queries had a median of 10 ms and a p99 of 27, before these changes and after.
So the 68 to 142 ms were mostly the crowd. Of what is left, the load's tick is up to 3 ms. We did not split the rest between the gateway and the resolver.

**A listing is 123 pages, one after another,** and each waits for the log's end as a write does. So it takes 123 times a write's wait and a page's work: 15 s at a median of 84 ms, and 4.2 s at 20. A record costs 0.7 µs at each end.
Later pages could ask only for the first one's position, with a new field. We left that out: the load lists again at once, so quicker listings would only take more of the burst's cores, and they have no target.

## What stands in the way

- **A message's 78 µs.** The kernel has about a third, and waking the other end 6%. No function of ours has 2%. Only sessions without HTTP/2 would take off much, by the earlier estimate a quarter, and that is a second protocol.
- **A stall of the venue makes every client ping,** as none can tell it from its own gateway's pause. Asking later would slow the failover that the pings are for, so we changed nothing.
- **Lingering cannot help a quick venue.** At a median of 15 ms it is shorter than the load's tick.
