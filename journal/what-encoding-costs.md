# What encoding costs

**The problem.** A transaction of 15 bytes caused 33 allocations, and was decoded up to six times. Flat bundles and blocks, encoded once, were estimated to save 7 to 9 µs.

**The profile said less.** On `plain` at 300,000 a second all nodes took 24 µs a transaction. Serde, the allocator and `memmove` were about 1.6 of those, on the own threads of sequencers, resolvers and archives.
The three sequencers took 2.0 µs in all. They take 21 at 40,000 a second, so at ordinary rates their cost is in turns and syncs, which no encoding changes.

## Options

| option | |
|---|---|
| A bundle as one string of bytes, with borrowed views | Not built. Postcard gives a list no length in bytes, and serde can neither take nor give a span raw. So it needs new variants of the entry, the block and the archives' record, beside the old ones, for at most that 1.6 µs. |
| Short lists inside the request | Not built. It changes the type that every crate reads a list by. |
| **Short lists share a slab of 4 KiB as they are decoded** | No type or byte changes. Frames are also encoded without a `memcpy` for each byte. |

The resolver also decodes a job's transactions into one list, where it had one for each request. That was not timed by itself.

**The slab and the frames gained nothing that we could measure.** These are three runs in turn of `plain` at 600,000 a second, on 32 virtual cores, of which the host took up to 7.

| µs a transaction | without | with |
|---|---|---|
| sequencers | 1.74, 1.37, 1.60 | 1.49, 1.36, 1.64 |
| resolvers | 3.83, 3.69, 3.46 | 3.72, 3.71, 3.45 |
| all nodes | 25.5, 24.4, 24.6 | 25.0, 25.1, 24.5 |

We had read the allocator's share of the profile as its work. More likely it is the first touch of cold memory, which a slab pays too, and a slab's count of references is atomic. The slab also could not read JSON, so it [was removed](../experiments/shared-slabs/slabs.patch).

The archives take 15 of those 25 µs, and their own threads under 2. The rest is background work: each compresses every body and makes every checkpoint, and one makes the tables. That is where to look next.

## The log's turns

[A patch](../experiments/exact-sleeps/README.md) ends short sleeps on time, and can send a batch as soon as the last is committed. These are `market` at 80,000 a second, in the same three rounds. The host took most in the first.

| | median, ms | p99, ms | sequencers, µs |
|---|---|---|---|
| **as it is** | 7.6, 4.9, 4.6 | 45, 14.5, 11.5 | 10.6, 10.7, 13.8 |
| exact sleeps | 14.5, 5.2, 4.9 | 216, 19.8, 16.0 | 9.9, 12.4, 12.1 |
| and no gap after a commit | 12.9, 4.6, 4.7 | 66, 13.8, 12.2 | 10.1, 15.1, 14.1 |

Neither shows a gain, so neither is used. At this rate a bundle probably wakes the leader before any timer would. A median of 3 ms needs fewer hops, and we have not tried that.
