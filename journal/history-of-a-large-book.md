# The history of a large book

**The problem.** Beside `national`, 100 statements a second cost the archives 12 to 29 µs for each transaction offered, and a third were refused. Reading the code, and then a profile, gave five causes.

| cause | now |
|---|---|
| A range that opened an account or listed an asset sorted all openings and copied all terms, on every archive. | Both tables have layers, each eight times the next, and only the small ones are made again. |
| A statement walked all the terms, to see whether its account was an issuer. It decoded each unstored bundle that named the account, or all for an issuer. | The first statement sorts a bundle's legs by account, behind a filter of 256 bytes. Issuers are no special case. |
| It decoded a whole row group of each run, and went on when its page was full. | It decodes the column of accounts, and then only its own rows, if there are any. |
| It started a thread for each run. | Reads overlap only once one has taken over 3 ms. A remote store so costs one read's wait more. |
| The tail held four files, and those were encoded while nothing came in. | It holds 192 MiB, and eight are encoded at once. Files end where they did, so 0.4 still makes the same ones. |

## Figures

[The experiment](../experiments/history-scale/src/main.rs) runs one historian on `national` without rules. These are single runs on a busy shared machine, from before the changes to the tail's legs and to the threads.
Those two followed a profile in which decoding the tail was most of the readers' time, and have not been timed. The others were timed only together.

| 30,000,000 accounts and 7,000,000 transactions, on two cores | before | after |
|---|---|---|
| processor time of all threads, less executing | 67 s | 57 s |
| an ordinary account's statement: processor time; p99 | 11.2 ms; 30 ms | 3.3 ms; 12 ms |
| a trading account's | 18.7 ms; 100 ms | 10.6 ms; 75 ms, though the longest rose from 121 to 186 |
| peak memory, with the state | 2.4 GiB | 2.7 GiB |

How it grows, with 3,000,000 accounts and a million assets. The store was a folder in memory, and the three runs shared nine cores. Trading accounts are drawn from the traffic, so they include the omnibus ones.

| transactions | runs | ordinary: median, longest | trading: median, longest |
|---|---|---|---|
| 4,000,000 | 9 | 4.4, 13 ms | 6.6, 84 ms |
| 12,000,000 | 10 | 4.5, 36 ms | 6.2, 146 ms |
| 36,000,000 | 11 | 3.3, 21 ms | 3.3, 107 ms |

A billion would take 90 GB, which we did not have. It makes at most 45 runs, four times these. A wide account's row groups also grow with the assets that it has moved in a run, so a second is likely, and not shown.

The largest run stored 540,000 a second, which is as fast as its one thread executed them. Merging takes 1.3 µs a transaction on one thread for each level, so above about 770,000 a second the runs pile up until the rate falls.

## What failed

Zstandard is a quarter of the writer's time. We tried deltas for the columns of accounts, and split bytes for amounts, to leave it less to do. The index grew from 66 to 81 bytes a transaction and the legs from 16.5 to 22.5,
and merging took 1.09 µs against 1.11. The encodings stay.
