# Images and layers

**The problem.** On a large book, a checkpoint of 0.4 wrote 5.1 GB for 0.27 GB of changes, on one thread, at each of three archives. It was their largest cost on `national`: 16 of 42 µs a transaction.
A restart applied it one page of 1 MiB at a time, and five places had their own loop for that. The target is a node back in 30 s at 200,000,000 accounts.

## The floor

That book has 700,000,000 accounts and balances. At 30 ns each, building it takes 21 s of a core, so it must be shared out, and the partitions already do that. A resolver that follows blocks takes a microsecond or two for each
transaction, on one thread. So a checkpoint may be only seconds old, and then it cannot be a rewrite.

## The options

Only the last was built. The others' figures are estimates.

| design | why not |
|---|---|
| Rewrite everything, on more threads | At 0.4's cost, over 100 s of a core for each checkpoint. |
| Write the changed pages | A prototype had shown that 99.8% of them change within 10 s. |
| Rewrite a few partitions at each checkpoint, in rotation | The same work in all as below, and smoother. But a file's bytes would depend on when that archive made its earlier checkpoints. A refill writes over whatever is on the disk, which is safe only while every file is a pure function of the log. |
| One archive merges, and the others download its image | Saves two thirds of the merging. But no archive checks a root, so one with a bad memory chip would spoil every copy. |
| **One image, and a layer for each segment** | |

The log alone cuts segments, so a layer is a pure function of it, and so is an image at any entry. Only the choice of image is an archive's own. [Checkpoints and snapshots](../crates/core/image/README.md) describes the result.

A layer is the segment's writes, sorted by partition with the code that already fed the executors. We did not sort or compress them further: a `Credit` of a range is smaller than its balances, and the ids are random.

## What each part gains

    cargo run --release -p keelhaul-image --example image_costs -- --workload national --accounts 30000000 --ruled-percent 0 --txs 2000000 --varied

This is a seventh of the book, with all the assets, and 2,000,000 transactions in layers. It was an optimised incremental build, on nine cores of a shared machine with a load over 100, under `perf record`.
The times are wall times within one process. The three runs of a row followed each other, and were not taken in turn with the other row's. `--varied` gives each balance 32 random bits.

| | before | after |
|---|--:|--:|
| an image | about 1,871 MB | 610 MB |
| a checkpoint of those transactions | 16.7, 15.0, 16.5 s | 0.41 s and 89 MB, beside the registry |
| a new image, on one thread | the same | 5.8, 6.2, 6.1 s |
| loading: on one thread, and on nine | 5.0 s | 1.5, 0.9, 0.9 s |

"Before" is 0.4's method on today's state, which is quicker than 0.4's own. The 5.0 s is the new format on one thread. No row includes a disk or a network.

At full size that would be an image of about 4 GB, 40 s of a core to merge, and 33 s of a core to load. **We have not run the full size.**

## On a running venue

These are single runs of `national` without rules, with 20,000 bonds, 200 brokers and one archive, at 100,000 transactions a second. All nodes and the load shared nine cores. We did not run 0.4 beside it, or check these runs against serial execution, though a rehearsal of `recover` from transaction 1 passed after each.

The first two runs were starved, as builds used the same cores. In those, each of two executors held the whole state, and copied it once more before hashing. The last had four executors with half each, and no such copy.

| accounts | 10,000,000 | 30,000,000 | 30,000,000, last |
|---|--:|--:|--:|
| a killed resolver is healthy again | 1.3 s | 4.1 s | 1.2 s |
| an executor | 7.0 s | 18.0 s | 2.5 s |
| the longest wait meanwhile; none was refused | 276 ms | 442 ms | 169 ms |
| everything restarts, without load | 7.8 s | 18.3 s | 6.5 s |
| `export balances`, and its memory | 9.6 s, 614 MiB | 31.5 s, 558 MiB | 22.0 s, 618 MiB |

In the last, the archive's own thread took 1.2 µs a transaction, layers 0.24 and the backup 0.22. No image or snapshot fell into that time. A rehearsal took 2,693 MiB, where it had taken 4,183 while it kept a second state in place of an image.

## What it still costs

- By extrapolation, an archive merges once in about 60,000,000 transactions at full size, which is 0.7 µs each. Layers take 0.2.
- **A snapshot is a whole merge too, on one archive, every 12,000,000 transactions: about 3 µs each at full size.** That does not follow what changed, and is twice the floor for all of the archives' work. The interval is set by `recover`, which executes
  everything after the snapshot. If it applied the stored writes instead, and checked the root, snapshots could be five times as far apart.
- While an image is being merged no other checkpoint is made, so a node that starts just then has more blocks to follow.
- Keeping every snapshot would add 300 GB to the store for a day of a billion transactions, five times the tables. So they are thinned out to one in 96,000,000.

## Wrong guesses

- We expected a merge to take 15 s at full size, by copying untouched accounts as bytes. Compressing and decompressing them is the largest part of it, and omnibus accounts are always touched.
- The workload's balances are nearly all equal, so its image at a seventh was about 75 MB, with few assets. We nearly reported that. A real book will be near the varied one.
- We meant to keep 0.4's request for pages, which names a checkpoint by its entry. But two archives can now have different images under the same entry, and a gateway that asked both would have mixed their pages into a wrong export. A name now includes a checksum of the layout.
- A gateway asked whichever archive had last answered anything. With a checkpoint every few seconds, a long export would never have ended. Its cursor now names the archive.
- Pages of 0.4 mix the sections, so we built them along with the catalog. The 256 empty partitions then replaced them. Only the resolver's tests, which run before the switch, noticed.

## Beside 0.4

We ran one new archive beside two of 0.4, on 300,000 accounts after 1,000,000 transactions. All three state files had the same MD5. Resolvers and executors of each version started from those archives, and both versions of `export balances` gave the same file, before and after `activate 2`.
