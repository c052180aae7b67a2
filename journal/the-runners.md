# The runners

[The internals](../docs/internals/execution.md#runners-shards-and-leases) describe the design. Times are nanoseconds a transaction unless marked.

## The problem

[Shards and leases](shards-and-leases.md) took the cache misses off the ordered thread, but left it all the executing: about 500, with 150 to admit and 130 to free.
The workers took about three times a serial pass, and `depository`'s far reads made the book whole for 65,536 transactions, which any broker could bring about.

## The roofline

A serial pass of `national` on 10,000,000 accounts takes 900, and packing 130 to 190. Any design that splits the book must read each value once and write it once, on different cores at different times.
Applying a transaction's writes by themselves takes 340. The prototype's ordered stage took 81, without a journal, rows or calls to count. So the least total is about 900 + 340 + 100, or 1,500 with packing.

## The design, and what it is not

The plan was the prototype's: route, gather by shard, run, commit, scatter. One fact overturned it. **`execute` may panic on values that never existed together,** such as a reservation without its broker's count, and a release build aborts on a panic.
The prototype had only level 1, whose movements have no such invariants. Shards that gather at different moments give just such values.

| to give a runner a state that really was | why not |
|---|---|
| Catch the panic. | Releases abort, and a broker could cause one at will. |
| Make `execute` total. | It would lose the assertions that guard real results. |
| Gather in each lane's order. | The second round, and any read that was not foreseen, would come later. |
| Keep undo lists in the shards. | It needs versions of flags, searches and the catalog too. |
| **Phases: the workers all read, or all write.** | This was built. |

The earlier entry had dismissed phases, since "the node's thread would wait for every phase of writing". With leases it does not: it needs the state only for a far read, and then locks one shard.
Phases deleted routing, gathering, accounts' summaries, the shared terms, 16 lanes with 48 jobs a batch, and the pause for far reads. A runner simply reads the whole state, so nothing has to be foreseen, and reads can be served from it too.

The ordered stage changes the catalog while runners read it. A second copy would take about 200 MB, so copies now share their assets, and each keeps its changes apart.

Half of `national`'s authorities have limits, and every instruction counts against its broker and takes the next number of a match. As exact reads these would spoil most plans. So `View` now only tests and adds to those three tallies.

## Measurements

**On a quiet machine of 32 cores, in single runs.** Other changes lie between these commits too, above all to publishing and to reads, so the gain is not the runners' alone.

| `benchmarks/resolver.py national`, 30,000,000 accounts, 16 cores | in flight | capacity, /s | its thread | all its threads | at 400,000/s: median, p99, ms |
|---|--:|--:|--:|--:|--:|
| aacc7161, leases alone (1.7 s were stolen) | 20,000 | 499,267 | 1,910 | 6,620 | 27.4, 136 |
| 7100e135, the first runners | 20,000 | 872,800 | 890 | 5,520 | 14.0, 24.4 |
| e3585f49 | 40,000 | 1,032,933 | 700 | 5,000 | 8.6, 14.9 |

    cargo run --release -p keelhaul-engine --example book_costs -- --accounts 10000000 --txs 3000000 --step 2048 --cores 16

| the engine alone, at e3585f49 | elapsed, to execute | its thread, with packing | all threads | followed their plans | far reads |
|---|--:|--:|--:|--:|--:|
| 1 core, whole | 902 | 1,035 | 1,037 | | |
| 4 cores | 757 | 880 | 2,791 | 96.9% | 0.13% |
| 16 cores | 549 | 700 | 3,350 | 94.3% | 0.15% |

There the caller does the workers' jobs, or spins, whenever it would wait. The checksums of the blocks were equal, and equal to those of leases alone.

**On four cores of a machine whose load was 40 to 330,** the same binary's total varied from 1,640 to 2,810. So each change below is given by what it did to the profile, and is good to about a third.

| change | before | after |
|---|--:|--:|
| The first runners: the ordered stage's own functions, without packing | about 780 | 310 |
| Buckets without branches, room for a whole step, and brokers encoded by the runner | 310 | 250 |
| Runners keep the addresses that they prefetch, writers write through theirs, and cells are named by number: all threads, in two runs back to back | 3,418 | 2,611 |
| A runner keeps its lists, and hands out copies | | no gain that the noise let us see |
| Applying copied blocks: the node's thread; all threads | 336; 336 | 247; 505 |

`depository` now stays split throughout: 79% of its transactions follow their plans, and there are 0.8 far reads in 100. Its ordered stage took about three times as long as `national`'s. It has not been timed on quiet cores.

## Where each design wins

| | wins | loses |
|---|---|---|
| **whole** | wherever processor time is the limit: it takes 40 to 55% of the total of either other. It has no hand-over, so the least wait. | above about 900,000 a second, and it keeps reads on the node's thread |
| **leases alone** (aacc7161) | by a little on `chain`, where two plans in three fail. The thread took 350 there, and 356 with runners. | everywhere else that we measured |
| **runners** | on the ordered thread, with any level | on few or shared cores. With four, the gain is a sixth, for 2.7 times the processor time. |

Loading a book took 2,749 whole, and 4,907 to 6,666 split, since each `issue` needs accounts that its runner has not seen opened. So a resolver keeps the book whole while the venue loads it.

## Wrong guesses

- **That a quarter of a runner's time went on writing to memory that another core had used.** The samples stood on a table's insertion, but they were a failed forwarding of a store, which waited for a second search of the state.
- **That a book should stay split for some steps after a backlog.** A test of dry runs then starved, as its clock stands still. The resolver's gauge of load does that job, so the counter went.
- **That a runner should bring in the footprint of every transaction that fails.** It took away over half of the swarm's far reads, and the swarm's own count of them failed. Only `pay_holders` and `fill_orders` now do.
- **That the swarm would catch every planted bug.** It caught 21 of 23. It missed a group's trades that only together pass a limit, and a table's very first row. Each now has a test of its own.

## How it is tested

The swarm holds blocks and states to serial execution at levels 1, 2 and 4, on seeded schedules and on real threads with stalled workers. It lies to the runners about what comes next, from the middle of a batch too.
The phases are model-checked with `shuttle`. The leases and the guards are not, as only one thread uses them.

## What is left

1. **The total is twice the floor.** Over half of the workers' time is cache misses, and a write repeats its runner's whole walk on another core. Carrying the addresses across phases needs versions of the trees, and `unsafe`.
2. **A worker that loses its core stalls all,** since no phase of writing begins until its batch is done. The ordered stage could go on without a plan, but only by far reads.
3. **The ordered stage takes three times the prototype's.** A third is hashing balances into and out of the leases, which runners could do against each other's cells.
4. **Rows are guarded only by equality,** and a `settle` reads its balances exactly. Those are probably most of `depository`'s failed plans, which were not counted by cause.
5. **Runners run no rules,** so the referee, which has no traces, would gain from them only where there are none.
