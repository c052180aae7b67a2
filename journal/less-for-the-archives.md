# Less for the archives to do

## The problem

In `national` at 300,000 a second the three archives took 16 µs a transaction, and the referee up to 4. When merges, images and the referee fell together, the median wait rose from 40 ms to 800. The aim was 7 µs.
**It was missed: these changes save about 2 µs.**

All figures are from a build without LTO, on a machine whose load average was about 100. The same program's times differed by a third between runs, so most gains below are ratios within one profile, or follow from sizes.

## Where it went

This is 3dbb7fe2 over 40 s of the burst, at a seventh. The least times are estimates, for a core that runs alone.

| µs a transaction | took | the least | how that is counted |
|---|--:|--:|---|
| writing the tables and the index | 4.5 | 0.95 | [95 values and 150 bytes](cheaper-history.md#the-least-that-it-could-cost) |
| merging the index | 1.3 | 0.3 | 45 values unpacked and packed |
| images, three times | 1.8 | 0.5 | 2 GB of accounts through Zstandard, once in 22,000,000 |
| layers and the registry, three times | 0.9 | 0.25 | three writes sorted, and 40 bytes written |
| snapshots | 0.7 | 0.1 | a copy of an image |
| the archives' own threads, sockets and deltas, three times | 3.0 | 0.9 | 100 bytes received, hashed and copied, and one id |
| writing blocks, the backup, checking and freeing memory | 1.0 | 0.6 | 450 bytes through the page cache |
| feeds and statements, which are not dealt with here | 2.4 | | |
| all | 15.8 | 3.6 | |

No function but `memmove` and Zstandard's had a twentieth. So we looked for bytes and for passes that need not exist.

## What changed

| change | saves, µs | how we know | costs |
|---|--:|---|---|
| A layer leaves out the writes that its segment replaces. | about 0.9 | One layer of 757,000 transactions had 34.1 MB, of which 17.4 were distinct. So images are due half as often. | See below. |
| A snapshot's checkpoint is an image. | about 0.3 | A merge takes 7 s, and this archive makes one fewer in 24,000,000 transactions. | It writes an image for each snapshot, and makes no other checkpoint meanwhile. |
| Short-lived runs try fewer dictionaries, and do not compress the places. | about 0.4 | the table below | 23 bytes a transaction, until the runs are merged |
| Dictionaries, words and the merge's heap take no unpredictable branch, and bits are packed in a register. | about 0.4 | Packing the index's columns fell from 0.39 to 0.20, and the rest is within the noise. | nothing; the bytes are the same |
| The tail shares no memory with blocks, and a standby does not search it in every turn. | about 0.15 | `keep_history` fell from 0.22 to 0.12, and `executed` from 0.09 to 0.06. | a copy of three short lists |

### Replaced writes

That layer had 1,993,000 balances, of which 1,275,000 were distinct, and 249,000 authorities, of which 15,000 were. The splitter already dropped some balances, but only within 256 KiB of writes and a table of 2,048.
Now each partition's list is gone over once more when it is full, while it fits in the cache. That pass takes 0.2 µs, and is paid for by the bytes that are not written: making layers took 0.64 µs before and 0.54 after.

An image is still due when the layers weigh a quarter of it. Those bytes now stand for twice the transactions, and fewer of their writes hit the cache. So we estimate that loading takes a tenth longer on average, and a sixth at the worst moment. That was not measured.

We first let images rest for 90 s, so that a burst would make half as many. [That](../experiments/archive-costs/README.md) doubles what a loader fetches in just the minute that matters, and was dropped once the layer had been counted.

### The snapshot's image

The image comes early only if the layers weigh a sixteenth of it. At full size they weigh less when a snapshot is due, and writing 4 GB would cost what it saves. So nothing changes there, and **a snapshot still costs about 3 µs at full size.**

Four existing tests failed with the first version. A snapshot is due by the state's size, and the fresh image showed that the state had grown, so the snapshot for which it was made was no longer due. It now goes by the smaller of the last two sizes.

### Encodings

[The example](../crates/roles/history/examples/writing.rs) stored 4,600,000 transactions on 10,000,000 accounts, twice for each row. Times are relative to that of decoding the transactions in the same run, which was 0.56 to 0.81 µs. The later rows include the changes to branches and packing.

| runs of the two lowest levels have | encoding the index | merging it | system calls | lines, bytes a transaction |
|---|--:|--:|--:|--:|
| what all files have | 2.0 | 2.1 | 0.72 | 95 |
| no dictionaries | 1.1 | 1.6 | 0.90 | 171 |
| **dictionaries for columns that repeat, with plain places** | 1.4 | 1.45 | 0.75 | 118 |

Row groups of legs with 16,384 rows, which fit in the cache, gained nothing over 65,536, and were 1% larger.

## Waiting out a burst

[The idle class](the-idle-class.md) had given the best waits three times, [lately a p99 of 42 ms for 110](surges-of-rules.md#what-was-tried). It needs no forecast of a burst: background work gets what the main job leaves, and whatever is late already has a thread of the usual priority. It had two faults, and each of its two earlier rules mended only one.

| fault | rule |
|---|---|
| On full cores a killed node takes up to 29 s to die. | Threads are in the class only while an eighth of their own cores has been spare for 1.5 s. |
| Another program's nice threads count as spare time, and starve ours. | If one stays ready for 0.5 s and gets under an eighth of a core, all leave the class for 1.5 s. |

On four cores, a venue's twelve such threads left the class within 1.2 s of 16 busy loops starting, and were back within 0.8 s of their end.
By the second rule, a thread that holds a lock starves for at most 0.75 s. Executors are left out. In one overloaded run with them in it, their roots were late and the archives spent 2.1 µs on hashing in their place. We blamed the class, but a later overloaded run without them did the same.
They stay out, because lateness is so costly there.

We then timed the whole minute with and without it, in turn on 32 cores that ran nothing else (5e778739 against 51db4545, seeds 8801 to 8803, at most 3.4 s stolen).

| | p99, ms | median | a resolver's thread waited for a core | the history's writer |
|---|---|---|---|---|
| niceness | 230, 47, 92 | 20.7, 17.0, 17.2 | 8, 5, 5% | 7, 6, 4% |
| the idle class | 155, 68, 58 | 20.0, 17.2, 15.8 | 5, 4, 3% | 34, 31, 30% |

**It is out again.** Its gain is within the range of the runs without it. And an independent test of the archives, by a model, killed them 0.3 s after the cores had filled: they took 34 s to over a minute to die, where it takes under one.
The thread that would lift the others out of the class dies first, and a restart meanwhile finds the folder locked. A burst of the venue's own did it too, for up to 8.9 s. No rule inside the process can mend that, as nothing of it runs after `SIGKILL`.

## Wrong guesses

- We expected differences alone to halve the index's cost. Each byte that is stored costs about 2 ns in the kernel, and is hashed and read back too, which took back a third of the gain.
- We expected the catalog to make images due, as it weighs eightfold. In traffic it is 50 KB of a layer. It does so only after the set-up, so the first image of a run on a freshly loaded book is dear, at 9 s, and a run of 20 s says little of compaction.
- Dealing writes straight into the layer's lists, without a list for each 256 KiB, gained nothing that we could see by itself.

## What still stands in the way

- **The one pass over a range takes 2.3 µs** in the burst, of which Zstandard has 0.35 and no other function 0.15. It fills about 45 columns at once, row by row.
- **Each archive keeps the registry of ids, at 0.15 µs each,** and decodes and encodes each request again, at 0.09. A block that carried its history's record as bytes would save the second.
- **The kernel takes 1.9 µs,** of which finding and clearing pages has 0.4 to 1.1. Most of those are for files that are written once and hardly read.
- **Every archive merges its own images,** [for safety](images-and-layers.md#the-options).
- **The referee was not made cheaper.** Of its 2.6 µs, 1.0 was rules, half of that in the interpreter.
- **An overload feeds itself.** Once executors hash late, the archives load and hash their shards too, which took 1.6 to 2.1 µs in both overloaded runs.
