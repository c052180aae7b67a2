# Merging the index on S3

## The problem

On one machine, with its store in a folder, the full book answered 100 statements a second with a p99 of 47 ms. On [separate machines](the-full-book-on-separate-machines.md), with MinIO, it answered 2 of 5,000.

A statement reads one row group of every run of the index, and the index had 539 runs. Loading the book writes three files a second, and the archive had finished 10 merges of 16 in five minutes. Two minutes later it had finished 13.

A merge fetched each row group of 70 KB with a call of its own, one after another. That is about 3,000 calls for the table of lines. From a folder each takes microseconds, so no earlier run had shown it.
At the 30 ms of a distant S3, a merge would take 90 s by calculation, and 100,000 transactions a second fill 16 files in well under a minute.

## Options

| option | verdict |
|---|---|
| Fetch 2 MiB of row groups in one call | Chosen. It makes about 30 times fewer reads, and holds 32 MiB for a merge. Each group is still checked by its hash. |
| Fetch whole parts | Simpler, but a part is about 9 MB, and one account's row groups can be far larger. |
| Several merges of a level, each committed when it ends | Rejected. While the oldest is stuck, the next level would group its runs from another start than a second archive does, and their runs would overlap. |
| Up to four merges of a level side by side, committed oldest first | Chosen. The catalog passes through the same states as before, so 0.4's archives can work beside ours. |
| A filter of accounts for each run, so that a statement skips most | It would cut a statement's reads, which is the next limit. It is a new table, and was not built. |

## What it gained

Each figure is one run, and the two were on different machines. The two changes were timed only together.

| | before | after |
|---|--:|--:|
| runs about a minute after the book was loaded | 539 | 61 |
| statements answered at 100 a second | 2 of 5,000 | 461 of 2,000 |
| at a low rate | 0 and 4 of 60, at 10 a second from a load that was itself overloaded | 583 of 600 at 20 a second, with a median of 136 ms |

After 23,000,000 more transactions, some at 300,000 a second, the index had 43 runs. So 100 statements a second need over 4,000 reads a second, and MinIO on four cores was full. The other 17 of the 600 had no answer when the run ended.

The totals of a run of 4,096 files are still made with one call for each row group.
