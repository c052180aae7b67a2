# History in the store

**The problem.** After fifteen minutes history could be pruned, and what was kept could be read only in the order of the sequence. A venue keeps
records for ten years, a day is 335,000,000 transactions, and a back office asks for one account's day.

[The object store](../docs/reference/store.md) describes what was built.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| Who stores? | a historian inside each archive, fed from the archive's files at its own pace | A new role: every existing list of machines would have needed one, and it would copy all history over the network again. |
| How is an account found? | tables that never change, and a separate index that is merged | Sorting the tables themselves: while a merge replaces files, an SQL engine that reads a glob sees rows twice. |
| Where does a file end? | wherever the first to create it says | Fixed cuts: a quiet venue would wait for ever. A leader: one more election, and the store would still have to fence it. |
| Opening balances? | rows brought forward at the start of each row group of the index | Running balances need every account's state in the historian. Working backwards from a query reads everything since. |
| References? | each stream's first number in each row group | A row for each transaction: a stream's numbers rise with the sequence, so that would say nothing more. |
| How many write? | one, while the others stand by | All: safe, but three times the work on a cluster with few spare cores. |
| No `--store`? | each archive keeps a private store | Refusing to start would have broken existing venues. |

## How the columns are encoded

Bytes for each transaction, at 10,000,000 transactions ([the experiment](../experiments/history-encodings), [its output](../benchmarks/results/history/encodings.txt)):

| variant | transactions | legs | index | all |
|---|---|---|---|---|
| **plain** | 19.4 | 17.5 | 35.3 | **72.2** |
| plain-all | 20.4 | 18.3 | 34.4 | 73.1 |
| split | 18.0 | 15.7 | 38.9 | 72.6 |
| split-all | 18.1 | 16.2 | 40.9 | 75.2 |
| delta | 20.0 | 19.0 | 39.3 | 78.3 |
| dictionary | 26.8 | 23.6 | 49.5 | 99.9 |

Only dictionaries are clearly worse, so scattered integers stay plain, which every engine reads.

## Measured at 400,000,000 transactions

[A small program](../experiments/history-scale/src/main.rs) drove one historian, without a gateway, on a folder in memory (so syncing was free) and on a machine that others kept at a load of 60 to 400.
It stored 218,000 transactions a second, in 65 bytes each and 35 runs. [The output](../benchmarks/results/history/scale-400m.txt):

| question | median | worst |
|---|---|---|
| an ordinary account's whole history | 15 ms | 32 ms |
| 10,000 lines of a market maker | 13 ms | 45 ms |
| a reference | 21 ms | 46 ms |

## Measured on running venues

**At 411,157,069 transactions,** over HTTP, with the store in a folder in memory ([the output](../benchmarks/results/history/questions-411m.txt)). [On S3](../benchmarks/results/history/s3.txt)
we went to 9,600,000 on several machines, with `s3s-fs` on a disk. There the medians are within the aims of 200 and 100 ms, and the worst cases are not.

| question | a folder: median, worst | S3: median, worst |
|---|---|---|
| an ordinary account's day | 26, 70 ms | 88, 360 ms |
| a reference | 21, 60 ms | 66, 573 ms |
| 10,000 lines of the market maker, from anywhere | 48, 76 ms | |

While 4,800,000 lines of the market maker's statement were read, the gateway grew from 84 to 99 MiB, and the archive from 720 to 807. The tables take 30 bytes a transaction and the index 31,
and the backup and the snapshots 25 more. DuckDB, on four threads, answered the guide's three queries in 8, 13 and 5 s, and found the count and the sum of the sequence numbers right.
That history came in a burst of nine minutes, which left storing over 230,000,000 behind. It caught up by itself in 25 minutes, at 100,000 to 300,000 a second.

**An hour of trouble.** `benchmarks/store-outage.py` of 998d44d5 put a proxy before S3, and kept each fault up for 60 minutes of `close`. None was refused, and afterwards
the tables equalled the exported results and legs. These are each minute's p99 at the median, and the longest wait of all:

| the store was | a second | healthy | during the fault | an archive's memory | level again within |
|---|---|---|---|---|---|
| [away](../benchmarks/results/history/store-away.txt) | 1,500 | 12, 48 ms | 9, 230 ms | 397 MiB | 2 minutes |
| [full](../benchmarks/results/history/store-full.txt) | 500 | 9, 49 ms | 8, 219 ms | 343 MiB | 1 minute |
| [slow](../benchmarks/results/history/store-slow.txt): 3 s a request, 100 kB a second | 500 | 9, 35 ms | 8, 90 ms | 321 MiB | 1 minute |

The two longest waits fell in the same minute of two separate venues, when the shared machine's load was about 500. Memory at first grew by 30 MB a minute, which looked like a leak,
but it levelled off once the tail was full. At 80,000 a second on several machines, 30 s without S3 refused nothing, no wait was over 114 ms, and storing was level 30 s later.
On the shared machine, a like run refused 22,369 when its leader stalled, 19 s after the store's return. We did not find out whether catching up had a part in that.

**What storing costs the close** was [less than the runs differed among themselves](../benchmarks/results/history/close-with-and-without.txt). At 80,000 a second the p99 was 32 and 72 ms
with it, and 39 and 29 without. At 40,000 it was 44 and 28 with it, and 37 and 62 without. Those machines were too noisy to show a difference of a few milliseconds.

## What went wrong

**Storing starved.** At a niceness of 10 on a busy machine it never caught up. It runs at 5.

**A lookup said `not_found` for an acknowledged transaction**, once, in the reconciliation test over `s3s-fs`. That server looks whether an object exists and then writes it,
so two overlapping creations both succeed, and a slow writer's short file can replace its rival's longer one. The lookup read the short file to its end and took that for proof.
The store of the failed run was not kept, so this is inferred: the server's race and the wrong answer were each reproduced alone. Now an absence counts only if the file has all the rows
that the index was made from.

Our first response was to put a front before `s3s-fs` in the test, which made its creations atomic. That mended the test and left the rows to be lost on any such server, so it was taken out again.
Cutting ranges at places that follow from the log needs no agreement at all, but the only such place that an idle venue is sure to reach is the end of a batch, which would make six times as many files.
So in version 0.2 the writers agreed on a range's end first, with plain writes and listings, and then all wrote the same bytes. ([The log does that now](tables-that-prove-themselves.md).) Without a rival that cost two empty
objects and six listings for each file.

**A folder that went away came back empty.** The reconciliation test renames the store's folder, and twice under load no archive noticed: their logs said that the store had lost its history.
Each call first looked whether the folder was there. But `object_store` makes every missing folder on the way to an object, so a write that had passed that look made the store's own folder again,
and the archives went on to fill it. Looking again afterwards would come too late for a write, and holding the folder open needs `/proc`. So [writes into a folder](../crates/platform/store/src/folder.rs)
are now our own, and make folders only below the store's. A read does look again afterwards, so that it does not report as missing what is only away.

## Planning figures

Storing caught up after a burst at about 800,000 transactions a second on four cores, and rebuilding a run of the index took about 5 s for each million transactions in it.
Asking for `legs` with a submission, which come from an archive, added 14 ms at the median, in one run on a busy machine.
