# A scheduler of lanes, and the intake on it

## The problem

All of a resolver's parallel work was fork-join inside one step. Decoding and the registry were jobs that borrowed from the node's thread, so they ran only during a step, and the step waited for them.
Shards that own a part of the state cannot be built that way: they must run ahead while the node's thread dispatches, reads or sleeps.

## The scheduler (751f0d99)

A lane owns data and runs closures on it in order. Results come back as tickets. [Threads](../docs/internals/threads.md#lanes) says who runs what.

| choice | why | the other way |
|---|---|---|
| queues of closures | Reads, lookups and scatters go to one shard in any mix, and their order in the queue names the point at which each is served. | The prototype's fixed chain of stages over numbered batches has no place for a read. |
| queueing wakes nobody | The prototype measured 12 µs for the waker and 43 for the sleeper, and a batch of 10 took 350 µs with a wake-up for each stage, against 30 to 42. | |
| a home worker for each lane, which others relieve only if they would else sleep | The prototype took 599 ns with fixed threads, and 941 when any worker took any stage. | With fixed threads, one lost core stops all of that worker's lanes. |
| the node's thread is the watchdog | The one worker that it woke may have no core, and then nobody else knows. Workers need no timers. | |
| one lock for the list of ready jobs | It is small enough to model-check. Nothing runs or is woken under it. | Work stealing was not tried, and the lock's contention is not measured. |
| rayon stays, for work that borrows | Lending data to a pool's threads needs `unsafe` or a library. So a resolver has two sets of threads. | |

`shuttle` runs three scenes on 1 to 3 workers, 6,000 schedules each, in 0.6 s. It found nothing in the first version.
On real processes, the lanes' threads used no processor time at all in five idle seconds. The scheduler gains nothing by itself.

## The intake (e97a7d22)

Any worker decodes a batch, and one lane admits the batches in order. While little waits, the node's thread calls the same two functions directly.

The difficulty was that much else reads the registry, which now runs ahead:

- **What each step needs,** such as the position and the formats, travels with each entry.
- **Reads take a lock between two entries.** To drain the lane for them would have let any broker stall the intake. An answer that shows a number is held until the *registry's* last entry is finished, and not the pipeline's.
- **An answer that pairs the registry with a sequence number takes both under one lock.** I missed that for the clerks' extracts at first, and saw it only on reading the code again. No test covers it.
- **A strike drains the lane first,** and then renumbers as before. That drain may bring further rulings, so rulings became a queue. Copied blocks drain it too.

### What it gains

`thread_costs --workload national --accounts 1000000 --ruled-percent 0 --txs 400000 --bursts 2,20,200`, before and after in turn, three times. Entries have 150 transactions, and figures are ns a transaction.
**The machine had a load of 50 or more on 32 cores.** Bursts of 2 take the direct path in both versions, so they show the noise: a factor of two.

| cores | entries at once | the node's thread, before | after | elapsed, before | after |
|--:|--:|---|---|---|---|
| 4 | 2 | 2,388, 1,179, 1,567 | 1,655, 1,287, 2,442 | 2,399, 1,185, 1,575 | 1,665, 1,293, 2,453 |
| 4 | 20 | 2,334, 1,789, 1,922 | 1,333, 1,369, 2,331 | 2,337, 1,793, 1,926 | 1,609, 1,634, 2,717 |
| 4 | 200 | 1,673, 1,088, 1,761 | 1,022, 1,522, 2,456 | 1,683, 1,094, 1,774 | 1,094, 1,646, 2,654 |
| 2 | 2 | 2,704, 2,680, 4,394 | 3,364, 4,455, 2,152 | 2,722, 2,705, 4,426 | 3,379, 4,487, 2,167 |
| 2 | 20 | 3,019, 3,301, 3,086 | 2,416, 2,468, 2,215 | 3,158, 3,502, 3,227 | 3,229, 3,379, 2,990 |
| 2 | 200 | 2,812, 3,274, 2,933 | 2,166, 2,302, 2,368 | 3,163, 3,965, 3,383 | 3,257, 3,416, 3,273 |

On two cores the thread does about a quarter less under a backlog, and the elapsed time is the same. **On four, no gain can be told from the noise.** Nor can these runs show that the everyday wait is unchanged, though that path does the same work and takes one more lock for each entry.

The longest turn in bursts of 200 grew, from 6 to 10 ms to 10 to 27. I suspect that the old rounds kept steps to about 1,400 transactions by accident, and that they now reach their limit of 8,192.

### Wrong guesses

- I expected the registry's lane to stay on its home worker. In a real venue with a small load, that worker ran for 0.1 ms and another for 83. Whoever decodes a batch would otherwise sleep, and so admits it too. That saves a wake-up, but affinity holds only while workers are busy.
- I expected seeded workers to find a strike that drains only the first batch. Planted, it passed 500 random logs, and 20 padded to many batches. It does harm only if batches are admitted between the node's last look and its strike, and seeded workers get on only inside the scheduler's calls.
  A test now sets that scene directly. The whole simulation probably has the same blind spot.
- The benchmark took a resolver that wanted to sleep for one that was done, and failed. Any other driver of a resolver with real threads must give it a waker too.

## What is left

The first four were [done later](off-the-ordered-thread.md).

1. **Publishing is not a lane.** Packing is still fork-join beside the next step, and usage, repeats and results are still made in `Pipeline::finish`. The engine must first hand out a run's journal as an owned value.
   An entry should go to that lane only once it may be finished, since a strike can still change an executed entry's refused requests. A strike must drain it, and `finished` must count only what has come back.
2. **Sockets are as they were.** The node's thread takes them back whenever it sleeps, and it now also sleeps while it waits for the intake. That needs a profile. There is no second I/O thread.
3. **Copied blocks are admitted and decoded on the node's thread.**
4. **Transactions are copied into the pipeline's queue,** and are not shared with other lanes as batches.
5. **`Pipeline` is still borrowed** by dispatch, reads and strikes, and a strike is a drain and a call, not a message.
6. `Engine::step` still takes borrowed jobs, though the resolver's only one frees old blocks.
7. The table needs a quiet machine, and `benchmarks/resolver.py` with 16 cores.
