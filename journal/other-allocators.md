# Other allocators

**The problem.** In [the burst's profile](where-the-time-goes.md#the-whole-minute-on-one-machine-for-3dbb7fe2) the allocator took 6.8 µs a transaction, of which the load had 1.5. It was the largest cost that all roles share, and no caller had over 0.3 of it.
Of that, 2.8 was in the one function that takes a block from a free list. mimalloc keeps that list inside the blocks, and most are freed by another thread than made them. So we guessed that each allocation waits for another core's cache.

## The options

jemalloc keeps its lists outside the blocks. snmalloc is made for blocks that pass between threads. The third was our own: each thread keeps the 64 blocks of each size that it freed last, and uses those first.

[One program](../experiments/allocators/README.md) had all four. Each ran `national` three times in turn, for 12 s at 300,000 a second, on a virtual machine of 32 cores that ran nothing else. **Its host was busy,** so each figure has the stolen seconds beside it.

| µs a transaction | all nodes | resolvers | gateways | stolen, s | an archive's peak, MiB |
|---|---|---|---|---|---|
| mimalloc | 72, 73, 63 | 14.4, 14.9, 14.1 | 16.2, 17.3, 17.1 | 15, 77, 0 | 1,200 to 1,440 |
| jemalloc | 73, 71, 83 | 13.2, 13.3, 12.8 | 17.5, 16.2, 20.8 | 57, 64, 161 | 1,660 to 1,830 |
| snmalloc | 86, 88, 68 | 16.0, 16.0, 13.9 | 20.0, 20.2, 17.3 | 80, 92, 0 | 1,260 to 1,600 |
| stacks before mimalloc | 81, 65, 65 | 15.9, 13.8, 14.1 | 20.9, 15.8, 16.9 | 99, 34, 35 | 1,250 to 1,280 |

## Why mimalloc stays

None gained what the profile had promised. In the only two quiet runs, snmalloc was worse. jemalloc saved the resolvers about 1 µs in every run, but an archive took a third more memory, and the settings for huge pages and for giving memory back would all have to be made again.
We now think that the wait for the cache only moves to whoever writes the block first. The noise would hide a gain of 3 µs, so this rules out only a large one. Fewer allocations are the surer way.
