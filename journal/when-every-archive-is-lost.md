# When every archive is lost

[The independent check](an-honest-customer.md) emptied all three archives under load. The venue stopped for about 100 s, 45,964 requests then stayed in doubt for five minutes, and the posters advised a recovery that was not needed.
Everything on an archive can be made again, so none of that had to happen.

The figures here are from one run each, on one machine of 32 cores that others kept at a load of 40 to 75, with the files in memory and a build without LTO.
`benchmarks/emptied-archives.py` of 998d44d5 offered `market` at 80,000 a second on 3,000,000 accounts. So busy a machine refuses some transactions without any fault.

## Why the venue stopped

We had expected one cause, and found five. Each hid the next.

| cause | now |
|---|---|
| An empty archive has no state root, so the brake took all of history for overdue work. | A gateway keeps the furthest limit that it has heard. |
| The second resolver waited a fixed 10 s for the first to make the archives' blocks again, and then went back too. | It hears that the first is at work, and waits for up to a minute without progress. |
| A resolver that went on serving kept its blocks for archives that could not use them, and stopped when its buffer was full. | It lets go of those that the other is making again. |
| Without archives the executors' shards stand still, each in a slightly different place. Only the furthest counted as fit, so one executor of four did all the work. | All are used while none moves. |
| The resolver that had gone back waited for the other's chunks, which were millions of transactions ahead. With that one executor it did 800 transactions a second. | It ignores chunks that are out of its reach. |

## Not executing again at all

With those mended the venue carries on, but on one resolver, and the executors' catalogs grow stale meanwhile. A cluster that is near its capacity would take very long to catch up.

The backup had left out the blocks' writes, as they are larger than the history. But only those since the newest snapshot are needed, and they need no checking, since the first way remains.
So one archive now [copies them to the store](../crates/roles/archive/src/backup/writes.rs), and deletes them at the next snapshot. A refill then reaches to within about two seconds of the loss, and the resolvers still hold the blocks from there.

| | transactions since the snapshot | resolvers that went back | archives healthy after | refused from the loss on |
|---|---|---|---|---|
| before | 3,400,000 | both | 108 s | nearly all, until the load ended 100 s later |
| one resolver executes again | 6,300,000 | one | 65 s | none in 40 s |
| **the writes come from the store** | about 5,000,000 | none | 4 s | 5,637, all in one second |

The load of the machine may explain those last refusals, but we did not show it. On 16 quiet cores, with 1,000,000 accounts, two runs refused nothing. They had 200,000 and 2,400,000 transactions since the snapshot,
the archives were healthy after 2 and 3 s, and the worst second had a p99 of 80 and 39 ms.

The copy costs the archive that makes it about 0.03 µs a transaction, and the store one more request a second and about 35 bytes a transaction, for up to 512 MiB of blocks.
A resolver goes back all the same if the venue has no snapshot yet, if the copy has a gap, or if its 32 MiB of old blocks cover less than the backup's lag, as they may above some 200,000 transactions a second.

A resolver could instead have given its state as a checkpoint. But a checkpoint must lie at the end of a segment, and a resolver cannot stand still there. We did not build that.

## Why the snapshot was so old

A snapshot is made of a checkpoint, and checkpoints [had become a third as frequent](background-work.md#where-the-archives-time-goes): one in 7,700,000 transactions of `market`. A snapshot was due after one transaction for each 32 bytes of the checkpoint,
and the ids of the close add up to 80 MB to that, so it could miss a checkpoint narrowly and wait for the next. An archive also waited longer by its number, even if those before it were down.
We cannot tell which of the two happened in the check. Now only the state counts, and only archives that keep up have the first turn. So at this size every checkpoint becomes a snapshot.

## Old ids

Each id that the registry had forgotten was one job for one of three threads. The job searched all that was not yet stored, decoded a row group of every run of the index, and then one of the transactions, which alone takes 3 ms.

We thought of keeping the last minute's ids in the registry through an outage. That helps only after an outage, only until traffic has pushed them out, and makes every checkpoint of a quiet venue larger.

But the ids of a backlog were made at about the same time, and the index is sorted by that time. So one job now takes all waiting ids within 2 s of the first, and reads each row group once.
It no longer reads the transaction to confirm a hash, since the gateway does that anyway. A broker that forges two ids with the same hash gets `unavailable` for the second.

`benchmarks/old-ids.py` of 998d44d5 sent 48,000 old ids, half of which had been applied, from 600 connections beside `plain` at 80,000 a second. They were all settled in **3.8 s**, where it had taken **171 s**. The store was a folder.

## The false advice

An archive that had just started, and had not yet read the store, told a poster that it had no such batch. It then fell silent, rightly, and so the poster kept that answer.
An archive now says so only if it has caught up with the log, and neither it nor a peer nor the store has the transaction.

## Pieces that overlap

A test that spoils three pieces of the backup had rarely counted only two as damage. We had guessed that two archives upload at once when the first is starved, so that one piece is spare.
That is confirmed. We ran the old test's set-up with a log of where each piece begins. In 90 runs with enough cores, no pieces overlapped. With eight venues on two cores they overlapped in 6 of 24 runs.
One of those failed as before, and there the piece after the spoilt one covered it. So the product was right, and so is the test's present set-up.

## A backlog of batches

One simulated seed in 2,500 kept the archives away for most of 35 s, with a batch every 50 ms. The executors were then still behind a minute later. Each hash waited for the next poll of its task,
so they made 28 roots a second while 20 batches came. They now look every millisecond while they are behind, and the same seed made 140 a second and passed.
