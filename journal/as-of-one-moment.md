# The book as of one moment

**The problem.** A broker queried 100,000 accounts, got them at ten sequence numbers, and its cash was 2,285 cents out. A register of holders, made with SQL too early, missed a transfer and still added up.
We want any past moment, all 500,000,000 positions in 5 minutes, a small list in seconds, and no payment delayed.

## Where the answer comes from

Only the last was built. The others' figures are estimates.

| option | why not, or why |
|---|---|
| Versions of the state on a resolver | Only recent moments. A walk of 200,000,000 accounts takes the executing thread 10 s or more, even for one asset, and an open moment taxes every write. |
| A snapshot, and the log executed again up to the moment | Each moment needs 10 GiB and minutes, even for the smallest broker. Snapshots are thinned out, and are in order of partition. |
| A snapshot plus the legs since, merged into a file | One job and 6 GB for each moment that anybody names, and a cursor that dies with its archive. |
| **The sum of the index's lines** | Chosen. The index is in order of account, covers 0.4's history, survives recoveries, and proves itself. A page needs no state, so any archive gives the next. |

The lines alone left three gaps, and each got a table.

| gap | table | turned down |
|---|---|---|
| One asset's holders cost a scan of everything. | `holdings`: each run's sums by asset, with one row for a whole `issue` | A second copy of the lines by asset, which would add 500,000,000 rows to the loading of the book. |
| The scan grows with the history, by billions of lines a day. | `totals`, from level 3 on | Totals in every run: in the small ones few lines are of the same balance. |
| Marks were in no index, and the state has only today's. | `marks` | Sending every `set_price` to all feeds. That changes what 0.4's clients get, and still gives no past mark. It is an option of the feed instead. |

## Small decisions

- **The cursor holds the moment.** A caller that forgot to repeat `at` would otherwise make the very mistake that this is to end.
- **A date that has not closed is refused,** where a statement gives the day so far.
- **An agent must be the agent both then and now.** The history does not say when an issuer was frozen, and a former agent may have been removed for cause. The cursor also holds whose list it is, so a register never turns into a broker's own part halfway.
- **Openings got no numbers.** A manifest of 0.4 has none, so they must be counted in `transactions/` anyway, and one mechanism is enough. Positions do not need them: an account that is not open holds nothing.

## Figures

**The floor.** 500,000,000 positions are at least as many lines. At about 30 ns to check and decode one, 20 to sort it and 15 to pack it, that is 33 s of one core, and 6.5 GB to send.

The benchmark (`benchmarks/moments.py` of 998d44d5)'s commands on `national`, just after its traffic had stopped. These are single runs with one archive, on nine cores of a busy machine, from a build without link-time optimisation. The store was a folder, and the lists went to `/dev/null` as text.

| rows, and seconds | 3,000,000 accounts | 30,000,000 |
|---|---|---|
| all positions | 11,370,356 in 4.3 | 82,752,677 in 18.4 |
| the largest broker's | 3,138,044 in 1.8, or 3.3 with marks | 18,259,041 in 4.7 |
| the smallest broker's | 68 in 0.08, or 0.45 while its moment is not stored | 741 in 0.48 |
| the holders of the busiest security | 226,999 in 0.13 | 456,099 in 0.21 |
| those of a quiet one | 3,060 in 0.07 | 8,338 in 0.14 |
| the command's memory for all positions | 117 MiB | 120 MiB |

At 3,000,000 the file equalled `export balances`, and Parquet was no slower and took 16 MB. The holders of cash, for which every line is read, took 1.0 s. That is about what any asset would take without `holdings`, which is a seventh of the index.

**The full size was not run here.** In proportion it takes 110 s, over three times the floor: the archive spends 143 ns on a position, and pages come one after another. Each page also reads one row group of every run twice, and that run had only 12.
Nor did we time S3, or `totals`, which only the tests' tiny runs have reached.

**Payments beside it.** On 32 quiet cores, with 100,000 a second on 3,000,000 accounts, we timed 4 s without reads and then 4 s while all positions were read again and again. None was refused or late.

| p99 in three runs, ms | without | with |
|---|---|---|
| as it is | 11.7, 15.1, 18.0 | 17.7, 32.3, 14.4 |
| with [both patches](../experiments/moments/README.md) below | 12.5, 12.9, 14.5 | 21.6, 17.9, 14.7 |

So execution does not wait, but the p99 is about 4 ms worse at the median. We suspect the pages of 3 MB, which pass through a gateway's threads, and did not trace it. The order of the two was always the same, which may count too.

## What failed

**Decoding on four threads.** All positions took 2.6 to 3.3 s against 3.1 to 4.3, and after a burst 4.6 to 7.0 against 5.4 to 6.7. That is within the noise, and would take four cores at once from the main job.
Those moments were not stored yet, and we think that going through the tail for each page was most of the work.

**Making `stored` keep up, which it already did.** Runs of 7 s at 300,000 a second had shown its lag growing from 2 s to 4. We found a cause that fitted: an archive's thread is nearly full then, and each turn takes in up to 3 MiB of blocks but feeds the historian 0.5.
In runs of 22 s, feeding eight times as much changed nothing. The lag levels off within 5 s, since a writer that is behind stores several files at once.

| lag every 3 s, in seconds | as it is | with more feeding |
|---|---|---|
| first run | 2.4 3.7 3.3 3.7 3.3 3.8 2.7 | 2.5 2.9 3.3 2.7 3.9 3.5 3.9 |
| second | 2.6 3.9 3.5 3.9 3.4 2.9 3.3 | 2.5 3.8 3.3 3.7 5.0 3.9 3.5 |
| third | 1.6 3.8 4.2 2.9 2.4 3.1 2.6 | 2.0 4.2 2.9 2.5 3.0 2.5 3.8 |

Writing takes 2.8 to 3.2 µs a transaction and merging 1.0 to 1.3, with the new tables, whose own cost we did not time apart. The writer's profile is flat: Zstandard a fifth, the kernel an eighth, and no step of ours over a twentieth. We left it.
