# Shards and leases

This is the design of aacc7161, which [the runners](the-runners.md) have since replaced. Times here are nanoseconds a transaction.

## The problem

At 998d44d5 one thread of each resolver took 3,531 under `national` with reads. Prefetching the state took 982 of that, executing 524, and traces 117. A rate of 1,200,000 a second leaves 833 for everything.

## The roofline

[The prototype](../experiments/resolver-designs/README.md) measured a dependent cache miss at 307 to 377, and a miss among 64 at 13 to 34. Sixteen cores served 11 to 13 times as many misses as one.
So misses can be shared out, and what must stay in order is executing on values that are at hand.

| the prototype, on 200,000,000 accounts and quiet cores | overall | the ordered stage |
|---|--:|--:|
| A, a pipeline around one owner of the state | 1,333 | 1,331 |
| B, shards lease values to one stage that executes | 487 | 471 |
| C, as B, but runners execute, and that stage checks guards | 363 | 81 |

This entry is about B, whose floor is therefore about 470. C is not built.

## What differs from the prototype

| the prototype | the product | why |
|---|---|---|
| Shards number the leases. Records and authorities have *amendments*, and rows have nothing. | The ordered stage keeps one cache for each kind of value, and pins what it used lately. | One rule covers every operation of every level, and the shards keep no table of leases. |
| A leg must have been routed. | Anything may be a far read. | No result then depends on routing, so a strike that renumbers transactions needs no care. |
| One round of gathering | Two, where a transaction names a row | Only an instruction says what its `settle` will move. |
| Routers share a fixed catalog. | The catalog keeps a small shared copy of each security's cash and issuer. | It is only a hint, so it may be stale. |

The price is that the ordered stage hashes each key, which the prototype's did not.

We also thought of leaving the state whole, with phases in which all cores either read it or write it. That needs no locks, but the node's thread would wait for every phase of writing. It was not built.

## Measurements

**All were single runs on a machine whose 32 cores had a load of 44 to 76,** from a release build without link-time optimization. The whole book took 1,618 there, where the same pass took 1,232 to 1,380 on a larger book beside the prototype.
So they show directions, and no more. They must be taken again on quiet cores.

    cargo run --release -p keelhaul-engine --example book_costs -- --accounts 10000000 --txs 1500000 --step 2048 --cores 8

| the engine alone, elapsed time to execute | whole, on one core | leases in a general hash table | leases in buckets |
|---|--:|--:|--:|
| `national`, 6,000,000 accounts, no rules | 1,618 | 1,717 | 1,289 |
| `national`, 10,000,000 | 1,803 | | 1,419 |
| `depository`, 10,000,000 | 3,116 | | 2,213 |

In the last two rows, the checksums of the blocks were equal. `national` made no far read. `depository` made 8,286 in 1,500,000 transactions, and 66,295 of those transactions ran on the whole book, which is one pause for far reads.

| `benchmarks/resolver.py national`, 10,000,000 accounts, with lookups and reads on the shards | whole | split |
|---|--:|--:|
| the node's thread | 3,880 | 3,440 |
| all of the resolver's threads | 6,280 | 11,000 |
| a second | 233,920 | 255,440 |

The executors waited for a core for 36 and 47% of those runs. With no rules and three times as many in flight, the split book's thread took 1,980, and carried 382,089 a second.
With `--check`, 3,100,463 results of `depository` equalled serial execution.

**That is far from the floor.** In the run without rules, about 150 went on admitting, 500 on executing, 130 on freeing memory, and 270 on reads that the node's thread still serves. The rest is spread thinly.

## Wrong guesses

- **That a general hash table would cost about 150.** With `hashbrown`, two tables for two terms, it took over 500, and the split book was slower than the whole one. Such a table cannot be prefetched.
  Buckets of one line, and lists of writes without boxes, took the benchmark's thread from 1,914 to 1,545, packing included. The two were not timed apart. The first version is the commit "Split a busy resolver's state among shards, and execute on leased values".
- **That the shards would double the processor time.** The workers took 3,700, waking and waiting included, so it is about three times as much. Scattering misses the cache again, as it did in the prototype.
- **That a step could be four batches long.** Tests use tiny batches, and each step takes simulated time, so three tests of the executors' capacity failed. A step is now bounded in transactions, and asks for more batches as it goes.
- **That the swarm would reach far reads by itself.** Its books are so small that everything stayed leased, and its own count of them failed. Now some seeds route for the wrong transactions, and small batches get tiny caches.
- **That a random hash could not reach the simulation.** It decides which unpinned values are evicted, and so the count of far reads. No result changed, but one seed gave 30 and then 31, and the test of repeatability failed in one of two runs. The seed is now fixed without real threads.

## How it is tested

The engine's swarm runs levels 1, 2 and 4 on seeded schedules, and on real threads with stalled shards. Between steps it undoes transactions, applies blocks, loads checkpoints, borrows the whole state, and visits the shards.
It holds every block, and the book's answers after each step, to serial execution. It caught each of six planted bugs. The simulation splits the book too.
The scheduler is model-checked by itself, and the leases are not.

## What was left

1. **The buckets still miss.** A third of the samples in the code for legs are on the first load of a bucket that was admitted just before. Smaller batches, or huge pages for the buckets, are untried.
2. **Each waiting transaction is cloned** for its router, and freed twice. Shared batches would end that.
3. **Another node's block makes the book whole,** and is applied on the node's thread. Blocks now have their balances sorted by shard, so the shards could decode and apply them.
4. **`depository`'s far reads** were not traced. We suspect searches of paid ranges, and a `settle` whose instruction was not yet scattered when it was routed.
5. **The thresholds** in `sharding.rs` are estimates. Each new split also fills about 5 MB of buckets. On a machine with no spare core, splitting may lose.
6. **The runners.** A runner can execute on a batch's gathered values, and the ordered stage then needs one lease for each key.
