# Checkpoints without the state

*Checkpoints are now [images and layers](images-and-layers.md), and [run at a low priority](background-work.md).*

**The problem.** Restart time and disk must not grow with history, so somebody must write out the state: 136 MB at
3,000,000 accounts and 1.5 GB at 30,000,000. Resolvers and executors hold it, but they are on the path to the broker.

**The options.** A lagging copy of the state in each archive is the simplest, but takes a resolver's memory three times
more; it was not built. Instead the archive merges the last checkpoint with the stored writes, one partition of 256 at a
time, in steps of 128 KiB. It holds at most 512 MiB of writes, and makes more passes if there are more.

A checkpoint is begun when the blocks since the last one are as large as that was (512 MiB at most), or after 256
batches, and only at a seal whose root is known. The one before stays for 5 s after its last reader. The work has since been [spread out](cheaper-transactions.md).

**Measured** with `cargo run --release -p keelhaul-archive --example load -- FOLDER ACCOUNTS RATE SECONDS` (in versions up to 0.2): one archive on
a real disk, feeding 22 executors, with uniformly random accounts and one hot one. One run each, on a shared machine
with a load of about 45 on 32 cores. A slice is one call into the archive, fsync included: these runs are from
before it had [workers](archive-workers.md).

| accounts | rate | run | busy | slice p99 | longest | peak memory | checkpoints | restart |
|---|---|---|---|---|---|---|---|---|
| 3,000,000 | 80,000/s | 90 s | 12% | 1.5 ms | 102 ms | 143 MB | 3 | 0.1 s |
| 3,000,000 | 1,000,000/s | 40 s | 70% | 4.6 ms | 109 ms | 455 MB | 3 | 1.1 s |
| 30,000,000 | 80,000/s | 60 s | 29% | 4.1 ms | 1.2 s | 255 MB | 1 | 0.4 s |

The longest slice grows with the accounts. It is probably the example's set-up, which is a single block, since a block
is never divided; we did not confirm that. At 1,000,000/s the newest checkpoint was 20 s old at the end of the run.

**What the profile changed** (`perf record` on the same example, at 1,000,000/s).

- We first gave a range of accounts, whole, to every partition that it touched. Each of 63 partitions then walked all
  1,000 accounts, and that loop was 13% of the profile. Ranges are now cut where they pass from shard to shard.
- Repeated balances were found with a hash set over decoded writes, 8% of the profile besides the decoding. A table of
  2,048 guesses does without both, and lets 3% more bytes through to the executors.
- A partition was written out in one step, which at 30,000,000 accounts is 5.7 MB. It now goes a chunk at a time.
