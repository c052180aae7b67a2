# Two workers for the archive

**The problem.** At 1,000,000 a second of `plain` the archive's one thread was 80 to 100% busy, on machines of three cores.
It also stood still for every fsync. Executors are fed by that thread, so their shards went stale whenever it fell behind.

**What a profile showed.** A quarter was splitting writes by shard, which is done once for executors and once for a
checkpoint. Most of the rest was copying, the kernel's fresh pages, and rebuilding the state. Little of it is urgent: only the
executors' feed and the answers have anybody waiting.

**The choice.** What is slow and not urgent goes to a [`Worker`](../crates/platform/disk/src/worker.rs), as a job that owns its data and a
second handle to the disk. On a simulated disk a job is done on the node's own thread, up to 40 polls late, so a seed still replays.

- The [block writer](../crates/roles/archive/src/block_writer.rs) writes and syncs blocks. A block is called durable when its sync has returned, as
  before. The end of a segment no longer waits for a sync, so a checkpoint now has to.
- The [compactor](../crates/roles/archive/src/compaction.rs) makes checkpoints. Manifests and headers are still synced on the archive's thread.
- Executors are fed from the newest 16 MiB of writes, in memory, which saves a read, a checksum and two copies.
- Splitting finds the ends of a balance's three varints at once, and BLAKE3 is given 64 KiB at a time.

The files are the same as before, to the byte.

**Measured** with `keelhaul up --executors 16 --tls` and `keelhaul bench --workload plain --rate 600000 --seconds 20`, on 18 shared
cores with a load of 13 to 73. Most runs refused some of the load. Busy time there includes waiting for a core, so trust the CPU
time, which is from `/proc/PID/task/*/schedstat`. Each figure is one run, and the mean of the nodes.

| for each transaction | before | with workers | and a thread for sockets |
|---|---|---|---|
| the archive's thread: CPU, ns | 793, 793, 976, 897 | 337 | 228, 257, 216 |
| the same: `loop_busy_us_total`, ns | 1,626, 1,061, 1,109, 1,584 | 409 | 277, 341, 508 |
| all its threads: CPU, ns | 793, 793, 968, 898 | 981 | 986, 1,029, 950 |
| longest turn of the run, ms | 167, 166, 62, 178 | 32 | 46, 108, 101 |

**The work has moved, and has not shrunk.** The compactor takes about 600 ns, and as it no longer waits its turn, checkpoints
come more often. An archive wants two or three cores at the top rate, and held 205 to 359 MiB where it had held 159 to 284.

Alone, in `cargo run --release -p keelhaul-archive --example load -- FOLDER 3000000 500000 30` (in versions up to 0.2), the thread was busy for 16.1 s
before and 3.4 s after, and the p99 of its slices fell from 2.9 to 1.2 ms. The two ran side by side.

## What did not help

- **Merging checkpoints without a `State`.** We boiled the new writes down to one edit for each balance, sorted those, and merged them
  into the old chunks, still encoded. We expected less than half the time. The bytes were the same, and so was the cost: 10.0 s against
  10.3 s in the example above. Hashing and sorting cost what the state's slots do, as one partition fits in the cache. It was longer, and is gone.
- **A longer delay before the allocator returns memory** (`MIMALLOC_PURGE_DELAY=20000`): 221 ns against 228, and 120 MiB more.
- **Dropping old history from the page cache** was not built. Fresh pages are now the workers' cost, and the scrub would read cold
  pages on the archive's own thread.

## The executors

In the same runs an executor took 211 to 225 ns for each of the cluster's transactions, and now takes 134 to 138.

- Versions were found through a hash table, and taken out of it as they were folded. They now hang in a fixed number of chains, which
  nothing is taken out of, and are folded in handfuls with prefetching. That gave 148 ns.
- The groups of accounts that need hashing again were a hash set, and are now bits. That gave the rest.
- Each slice of a chunk used to be followed by a slice of hashing. Hashing now waits while any chunk can run, until it is 200 ms late,
  and its slices are half as long. A test shows the order. The machine was too busy to show what it does to a chunk's wait.

## The slow moment every two seconds

On three machines, transfers at 80,000 a second had waits of about 100 ms every two seconds ([the runs](../benchmarks/results/first-version/tigerbeetle/earlier)
are `three-machines-80k-*`). The same transfers on one machine, with the old program, showed no such rhythm.

We first blamed the seal, which has that period. But in all three runs the moments fade within eight seconds, and trials at 128,000
and 256,000 later on, with more to hash at each seal, had a p99 of 16 and 29 ms. What is special about the first eight seconds is that
the resolvers' heaps grow, while their buffers of blocks fill.

Our best guess is the virtual machine. Ours hands freed memory back to its host in passes that are also 2 s apart
(`page_reporting_delay_ms`), and these runs took turns with TigerBeetle and its cache of 24 GiB. Freeing a few GiB here did not stall a
probe, however.

[The runs were then repeated](first-measurements.md#against-tigerbeetle), and bore that out. On fresh machines there were no such moments. Straight after TigerBeetle
was stopped they came, both times, and 35 s later they had gone.
