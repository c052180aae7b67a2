# Recovering into a new backup

## The problem

In 0.2, `recover` downloaded the backup, copied intact records from every source into one archive's folder, wrote the rest as a log for the resolvers to execute, and copied both folders to every replica.
Trials on real processes found five ways in which that lost or falsified history:

- One deleted piece ended the history there. It kept 683 of 8,043 transactions, though the tables and the base ledger had them all.
- It was its own rehearsal. Run on spare machines, it took the live store, and it fenced the old venue only after it had read the backup. A second run then discarded 488,601 acknowledged transactions.
- Folders under their default name were ignored without a word, and 14,600 transactions were dropped.
- It reported an uncommitted tail as kept.
- A registry that was added to a snapshot gave it a new venue key.

## What a hole does to the design

The tables and the ledger hold transactions, not entries of the log. So a bridged stretch has other indexes and hashes, and the entries after it, which were admitted by a registry that had seen the lost ones,
no longer mean the same: their channels and streams have gaps. There were three ways to go on.

| design | what it needs |
|---|---|
| **Splice.** Pad the hole to its old length, and give its last entry the old hash. | Commands that make the running registry accept gaps in channels and streams, and that carry keys and lost ids. Every resolver would obey them for ever. |
| **Complete the store, and write a new log** from the last snapshot before the hole. | The same commands. The venue executes everything since that snapshot again before it serves, and until it has, three sequencers' disks are the only copy of the tail. |
| **Execute to the end, and write a new backup** that ends in a snapshot. | Nothing in the running venue. |

We chose the third, and did not build the others. A checkpoint's registry is simply loaded, and history before a checkpoint is never folded again, so everything irregular happens once, inside `recover`.
The checks need the execution anyway. It let us delete `Command::Recovered`, by which a log could hold bundles without proofs of their keys, the copying of folders, and the file that recorded a half-made recovery.
A new sequencer's folder holds one entry, and a new archive's nothing, so the recovered venue starts the way that every simulated loss of all archives does.

The price is that the unpublished backlog is written to the store again, and that the sources are read twice with `--confirm`: once to check, and once after the fence.
We had expected the reading to dominate. But with 3,000,000 accounts, 2,300,000 transactions of `close` and no snapshot yet, a pass took 54 s, which is the rules' 20 µs each, and `--confirm` took 110 s.
Now the first pass keeps its state at the last header that it knows, and the second starts from that as from any checkpoint, so `--confirm` took 66 s. These are single runs of a development build,
with a load average of about 80 on 32 cores. In 0.2 the resolvers executed that stretch afterwards, on many cores, so a recovery is slower now. A day's backlog was not measured again.

## Generations

We first meant to fence by a check before each write. That cannot work: a node may pause between the check and the write. Two things make late writes harmless in its place.

- A write counts only if the store was still the writer's *after* it. `recover` marks the store before it reads, so it sees everything that the old venue believes to be backed up. And nothing becomes public,
  as a header, a row or a snapshot, before it is believed to be backed up. So whatever the old venue publishes late is of a history that the new one shares.
- All that names an index or a hash lies in the generation's own folder, so a late piece lands where nobody reads.

The marks are empty objects whose names carry the proof. There is no bit in them to flip, and the newest generation is a maximum, which no late write can lower.

The lease is therefore only a guard against an operator's mistake. It holds a random number and no time, because a clock that is wrong is one of the mishaps to be survived. `recover` reads it twice, ten seconds apart.
We did not make the venue stop when it cannot renew the lease. That would close the last gap, in which an old venue without its store goes on trading, but it would turn every outage of the store into one of the venue.
A later `recover` that is shown such a venue's disks refuses, and says why.

## What is certain

A log records how much was committed when each entry was written, which lags by a round trip. With only that, the last acknowledged request was uncertain even when all three disks survived.
So an entry also counts as committed if a majority holds it from the leader of the last term that each has seen.
At first only `certain_through` used that rule, and the refusal to drop committed entries did not. After a gap the logs' entries cannot be interpreted, so such a last request was dropped without a word.
A reader found it, and now one function says how far a log is committed.

We had kept 0.2's rule that the most up-to-date log gives the tail, until the tables became a source. A deposed leader's overruled entries could then stand in for a stretch that the tables hold truly.
An entry that is not known to be committed is now taken only when no other source shows anything later.

## Keys

No table has changes to keys, and a revoked key that works again is worse than a lost payment. A later snapshot knows them, but the hole that matters most is after the last one. Refusing to bridge there would
have made the tables useless when they are needed. So an archive stores each change as a small object of its own too. A revocation is for ever, so they can be merged in any order.

## A header is no evidence

At first any header counted as proof that its transactions were committed, so that a recovery which lacked them refused. A rehearsal beside a live venue then reported a sound backup as damaged:
a page of headers is stored just before the piece that holds their transactions. A crash between the two would have left a venue that could not be recovered. Only a header on the base ledger binds now.

## What the base ledger does not know

*Since 0.4, memos tell a recovery of a gap's [ids](bugs/log-slow-clocks-end-a-gap-too-soon.md) and [streams](bugs/store-stream-within-a-gap.md).*

A stretch from the base ledger has no ids or streams, and the new registry notes its times, so that an id from then is never taken for new or expired. At first that note was the only one.
A second recovery that found no snapshot read the same rows from the tables, where they look like requests that never had an id. A reader saw this, and the test then had such an id applied a second time.

A mark in the rows would travel with them, but it would be a false `id` or `stream` in a public table. To suspect every row that has neither needs no record at all, but then any broker that sends without them
would make everyone's ids `unavailable` after a gap that the tables had bridged perfectly. So the lineage lists the stretches, and only if the lineage is lost is every such row suspected.

Streams had only a warning in the runbook. But `submit`, run again after such a recovery, saw a stream that expected number 1, and applied its whole file a second time with no error. We built only the last of these:

| design | what is wrong with it |
|---|---|
| Refuse every stream that has not been used since the gap. | A stream that was opened in the gap looks new, so no stream could be opened without an operator. |
| Keep a hash of each of the gap's transactions, up to a cap. | Beyond the cap it must refuse everything, which is a second way of working that would hardly ever run. |
| Keep them in a Bloom filter, and refuse a request that begins with one, on a stream that has not been used since. | It refuses some honest requests, which must go with an id. |

Only the first transaction is compared, since a resend may be cut differently, and the gap may end inside it. At first a stream was trusted once it had been used, as brokers often send the same transaction twice on purpose.
But it may have been given *other* transactions under the gap's numbers, and a test then had a late copy of the gap's next request applied again. We then had such a stream refuse a request whose transactions were *all* in the filter,
so that a new file would not stop at a request that happened to begin with a daily sweep. But a resend that had gained new transactions at its end passed, and paid twice.
So the first transaction is compared again, until the stream has passed every number that the gap can have used. After a very large gap that makes streams hard to use, and brokers should turn to ids.

## A last piece that holds only headers

[An independent check](../benchmarks/results/independent-check/de010014.txt) deleted every disk, the tables, and all pieces of the backup but the first and the last. `recover` called the backup damaged,
but offered 3,190 of 6,253 acknowledged transactions, where it should have refused. We had taken the backup's reach from the entries in its pieces, and that last piece happened to hold none.

Every piece also says where the backup ended when it was written, and that now counts too. `recover` refuses those same files. No test fails for certain without this, as the check's scenario meets such a piece only by chance.

## Where its time goes

With a backlog of 400,000,000, `recover` took 180 s where version 0.2 had taken 45. We traced that on 60,000,000 transactions of `plain` at 3,000,000 accounts, with only the store and the ledger left.
These are one run each, on 16 quiet cores with the store in memory, and the parts are read from a profile to about 2 s.

| seconds | 0.2 | before | now |
|---|---|---|---|
| reading the backlog twice, checking it, and writing it anew | | 21 | 11 |
| executing the 8 or 9 million transactions after the snapshot, with each batch's root | none | 12 | 12 |
| loading, hashing and storing the state | | 9 | 8 |
| **all** | 9 | 42 | 31 |

Only the first row grows with the backlog. Pieces were decoded and compressed on one thread, the tables were checked on one, and each request went to BLAKE3 by itself. Those now use several threads, and the archives' own buffered hashing.
The sequencers' logs, which we had suspected, play no part when their disks are lost. The rarer checkpoints do, since they make the snapshot older.

The rest is the price of what version 0.2 did not do: it executed nothing, and made no rehearsal. By these figures 400,000,000 would now take about 110 s, but we did not run that.
Costly rules add to the second row, as they run on one core.

## With a backlog

A backlog added about 2 s to a recovery for each 10,000,000 transactions.
