# Taking everything but execution off the ordered thread

## The problem

One resolver carried 600,000 a second, with its ordered thread at 1.6 µs a transaction and 3.4 of its 16 cores in use. At 400,000 a second the median was 18 ms and the p99 33, though nothing was full.
[The intake](lanes-and-the-intake.md#what-is-left) was a lane already. Packing, results, sockets and copied blocks were not.

The least that those can cost, for a transaction of `national`, is about 1 µs in all and next to nothing in order. That is our estimate: 100 ns to decode, 150 to admit, 170 to pack and encode, and 500 for the 450 to 520 bytes that TLS and the kernel must send.

**Unless it says otherwise, each figure is one run on a machine that was compiling beside it,** of `benchmarks/resolver.py national --accounts 10000000` for 5 to 8 s. At capacity the thread waited for a core 12 to 16% of the time. Differences under a fifth between two runs mean nothing.

## What changed

| commit | change | what it gained |
|---|---|---|
| 1ebdad72 | Any worker packs, and a lane makes blocks, usage, repeats and results. Journals and transactions are shared, not copied. | Not measured alone. Afterwards packing was 1% of the thread's profile at capacity. |
| bb8c2c21 | A block is encoded once, on that lane. Only its bytes are kept, and lists are decoded as slices of them. | Encoding requests and blocks left the I/O thread's profile, where it was about 3%. No request outlives the lane, so the job that freed old blocks is gone. |
| 334a8371 | Work is shared out by the rate, and not only under a backlog. | See [the wait](#where-the-wait-went). |
| d04d7a21 | Under heavy traffic the I/O thread keeps the sockets, and nobody wakes anybody. A second thread does long writes. | The one I/O thread took 1.0 µs. Then it took 0.70, and the writer 0.34. |
| 6b017941 | Sequencers push entries as they store them. Workers decode those, and copied blocks. | With lighter reads too, the I/O thread took 0.39 µs and the writer 0.31. Copying blocks was not timed. |
| 263d94f7 | Under load, a batch that is not full waits until 1 ms after the last. | 7 to 14% of the resolver's processor time, [below](#coalescing). |

The thread's time at capacity hardly moved through the first four: 1.80 µs after the first, and 1.77 after the fourth. What left it was a small part, and execution and dispatch were the rest. With the first runners it was 1.36.

On a quiet machine, with 30,000,000 accounts, single runs, and the runners and new reads too:

| | in flight | capacity, /s | ordered thread, µs | at 400,000 a second: median; p99, ms |
|---|--:|--:|--:|--:|
| aacc7161, with 1.7 s stolen | 20,000 | 499,000 | 1.91 | 27.4; 136 |
| 7100e135 | 20,000 | 873,000 | 0.89 | 14.0; 24.4 |
| e3585f49, with two later fixes | 40,000 | 1,033,000 | 0.7 | 8.6; 14.9 |

## Where the wait went

[A probe](../experiments/resolver-stages/README.md) weighs by time how many transactions are in each stage, which by Little's law gives the mean wait there. This is b258cfc2 with the first runners.

| ms | intake | waiting for traces | ready to execute | publishing | median; p99 at the client |
|---|--:|--:|--:|--:|--:|
| 300,000 a second | 0.1 to 0.6 | 1.7 to 2.3 | 0.3 to 0.6 | 0.2 to 0.4 | 4.6; 11.5 |
| capacity, with 20,000 in flight | 0.2 to 0.6 | 16 to 20 | 7 to 14 | 1.3 to 1.7 | 37; 56 |

We think that the old 18 ms was the threshold itself. The thread did all the work until 4,096 transactions waited, which is 10 ms at 400,000 a second, and took it back as soon as fewer did. No run isolates that.

At 300,000 a second the longest phase of any turn was reads, at 2.4 to 3 ms in every second, and execution took 1 to 2. At capacity one phase of execution took up to 15 ms, with the thread waiting for a core.

## Coalescing

The probe changed the setting each second, within one run at 300,000 a second. Each cell has two such seconds.

| | batches a second | all threads, µs | the ordered thread | ms in the resolver |
|---|--:|--:|--:|--:|
| each turn begins a batch | 1,913, 1,864 | 5.41, 5.39 | 2.39, 2.36 | 2.4, 2.4 |
| and turns work for 0.5 ms, not 2 | 1,541, 1,710 | 6.73, 5.96 | 2.23, 2.62 | 4.9, 2.8 |
| and are 0.4 ms apart | 1,564, 1,462 | 5.86, 5.90 | 2.58, 2.51 | 3.2, 3.5 |
| **batches are 1 ms apart,** and turns work for 0.5 ms | 812, 835 | 5.18, 5.05 | 2.36, 2.27 | 3.2, 3.1 |

Every later stage wakes a thread for each batch, so the place to coalesce is the first. Shorter turns gained nothing, and stay at 2 ms.

Traffic counts as heavy by its bytes, and not by how busy the thread is. At 80,000 a second of `market` the thread is 64% busy with small turns, and a nap there would lengthen the everyday wait.
Naps are not free: at 0.2 ms the I/O thread took 0.9 µs a transaction at 300,000 a second, against 0.4 at capacity. They are now 0.4 ms, which we did not time.

## Four shared cores

A resolver with four cores counts as able to share its work, though other nodes may be on them. One quiet run of cash transfers at 1,000,000 a second on three such machines had a p99 of 1,417 ms, so we tried the alternatives at 46319fcc, for 5 s each.

| | median; p99, ms | both resolvers, µs |
|---|--:|--:|
| defaults, first and last | 7.5; 26.5 and 10.8; 43.5 | 2.44, 2.46 |
| never split | 7.5; 20.6 | 1.54 |
| `cores=3`, which shares only under a backlog | 8.1; 58.6 | 2.08 |
| the same, never split | 78; 13% refused | 1.43 |
| `cores=1` | 4.7; 35.8 | 1.21 |

Splitting costs about 0.9 µs here and gains nothing that shows. But the defaults carried the rate, and we do not know why two runs collapsed, so nothing was changed.

We repeated that at f3c92261, with a full release build, on the same machine when nothing else ran: three seeds of 4 s, the variants in turn. No run was checked against serial execution.

| | median, ms | p99 | the resolvers waited for a core, s |
|---|--:|--:|--:|
| defaults | 6.2, 7.4, 7.4 | 21.0, 21.4, 19.1 | 2.9, 3.6, 4.8 |
| never split | 6.2, 6.2, 6.1 | 18.8, 16.5, 12.9 | 1.0, 1.1, 1.0 |
| `cores=1` | 3.9, 4.5, 8.1 | 9.4, 14.7, 27.4 | 0.3, 0.1, 0.4 |

The last run of `cores=1` had 3 s stolen, and the others about 1 s or less. So never splitting won every pair, and sharing nothing was best while the host was calm.
[The machine on which the p99 was 232 to 324 ms](the-burst-in-turn.md) may only be slower, so that the extra processor time fills its four cores. That is a guess.
The next thing to try is to share work out by how busy the node's own thread is, and not by the rate of transactions, since a cash transfer on a small book costs a fraction of one of `national`.

## What failed, and wrong guesses

- **No early dispatch while busy.** It decodes entries on the ordered thread, so we switched it off under load. The simulated test of stalling executors then failed, with a p99 of 60.6 ms against its limit of 60. Early dispatch is back: it stops by itself once 2,000 transactions wait.
- **A quarter of the I/O thread was `memmove`,** and we blamed the copies through TLS. Call graphs showed cache misses on the symbols of listed assets. The true copies were a quarter of that.
- **The registry was to be the next ceiling,** at 350 ns. In these profiles it is about 200, so we left it.
- **Blocks under way did not count as received,** so the entries after them looked like a gap. A test of mixed entries and blocks found that.
- **Huge pages for the heap.** The allocator is 7 to 10% of the workers' and the thread's profiles, mostly at the first touch of a block. One quiet pair of runs gave 4% more capacity and 4.5 µs in all against 5.0, but nothing at 400,000 a second, for 76 MiB. That is within the noise, and each new huge page [stops its thread](what-stopped-the-resolver.md), so they stay off.

## What still stands in the way

- The ordered thread is now execution, leases and dispatch. Debts, results and the intake's hand-over are about 2% of its profile.
- Half of the writer's time is the kernel clearing and passing pages, for blocks that go whole to each archive. Only fewer bytes would lower that.
- Sequencers take 2.1 µs in the burst, mostly in system calls and wake-ups. No step here was timed on them alone.
- Nothing bounds a turn but its 2 ms of steps, and the longest step. The p99 at 1,200,000 a second is unmeasured, as the resolver does not yet carry that.
- A resolver that returned at 250,000 a second gave waits of 1.5 s as it became healthy, in one run. The cause is not known.
- A strike is still a drain of two lanes and a call, not a message.
