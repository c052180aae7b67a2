# Copying blocks

**The problem.** At full size a returning resolver copied 480,000 to 570,000 transactions a second while the burst added 300,000, so it took 41 to 57 s to be ready. The aim was 1,500,000.

## The roofline

[The experiment](../experiments/copying-blocks/README.md) has a resolver copy 8,900,000 transactions of `national` from an archive, on a whole book of 3,000,000 accounts.

| | µs a transaction | so at most, a second |
|---|--:|--:|
| the resolver's own thread, mostly decoding writes and making them | 0.84 to 1.15 | about 1,000,000 |
| its workers together: decoding, admitting and publishing | 0.4 to 0.55 | |
| the archive's own thread: reading, encoding and sending | 0.21 to 0.26 | 4,000,000 |

That is 1.7 µs in all, so four cores could copy about 2,300,000. On a split book the thread also leased every write, though nothing reads while blocks are applied.

## What changed

**Many blocks are applied at once, on all cores.** The workers decode their writes and sort them by shard, and then each takes a shard. The book is whole meanwhile, so nothing is leased. A few blocks go the old way.

**We also tried three replies on their way** to a resolver that is over 1,024 entries behind. An archive sends one for each round trip, and a busy archive's is long.

| thousands a second, by the machine's load average | before | all cores | and three replies |
|---|--:|--:|--:|
| about 60 | 970 | | |
| about 100 | 669, 619, 634 | 1,459, 954, 880 | |
| 200 to 400 | 809, 603, 617 | 672 | 716, 594, 584 |
| each reply 20 ms late; 80 to 200 | | 684, 1,211, 574 | 821, 860 |
| each reply 40 ms late; 200 to 400 | | 569 | 695 |
| **µs of the resolver's own thread** | 0.84 to 1.15 | 0.54 to 0.66 | 0.48 to 0.65 |

All three nodes shared four cores with other work, on a machine of 32. So the rates mostly show how much processor time was left, and only the last row is steady.
The first change gained 1.4 to 2.2 times where there were cores to be had, and nothing where there were none. The second is not shown beyond the noise, so it is only [an experiment](../experiments/copying-blocks/README.md).

**The cost** is about a tenth more processor time while copying, for sorting and for waiting on the last shard.

## Not built

- **Prefetching the leases.** The whole book needs none, and its thread was still full.
- **Handing sorted writes to the split book's phases,** so that the thread would not wait for them. Every lease would have to be ended first, and reads made to wait for the writes.

## What still stands in the way

- 1,500,000 a second was not reached: the best run was 1,459,000. Nothing was timed on eight free cores, or at full size.
- On four cores the thread does over a quarter of the writes itself. More cores should lessen that.
- The archive's own thread copies each block three times. At 1,500,000 a second that is two fifths of it, beside its other work.
- Every transaction is decoded and sifted, though few of a copied block's are looked at.
