# Archives hold the same bytes

*The files stand. The repairs between peers are gone: an archive now [refills from the store](one-way-to-mend.md).*

**The problem.** An archive holds history that soon exists nowhere else. It must come back from an empty disk, an old
disk, a torn write and a flipped bit, in any of its files, and all three archives may be damaged at once.

**The options.** Only the last was built; the others fell on paper.

| option | why not |
|---|---|
| Replicate the archives with Raft | There is nothing to agree on: blocks are a function of the log. |
| Fetch lost blocks again and rebuild | Indexes need the registry as it was then, and old blocks no longer have their writes. |
| Copy a damaged file whole from a peer | Three copies with one flipped bit each never recover. |
| **Make every file a function of the log, and mend record by record** | |

A segment ends at the first seal past 32 MiB or 256 batches. Each block is one record. A header has a fixed slot. A
checkpoint lists the state in order of account. So the files are alike to the byte on every archive, and one loop does
scrubbing, repair and backfill: step over intact records, and ask a peer for the rest. Nothing is truncated, since what
is written again lands on the same bytes. A reader can also get each page of a checkpoint from a different archive.

**The price.** The segment limits are part of the format, and cannot be settings. Each block costs two 12-byte record
headers. Segments are cut only at seals, so at the top rate one is a whole batch, of about 130 MB.

**A wrong guess: checkpoint first.** An archive that had fallen behind adopted a peer's checkpoint at once, and fetched
the history afterwards. Seeds 837 and 1003 then destroyed the peer's copy in between. Adoption had deleted the old
checkpoint from which that history could have been made again, so one failed disk left a hole in all three archives.
Now history and headers come first. After three stalled attempts the archive goes on without them, stays silent about
what it lacks, and releases none of it.

**Indexes are on disk.** A segment's footer has a mark every 64 KiB, and for each stream at most one entry every 16 KiB,
in 64 buckets. Memory holds only the growing segment's. A repeated request costs one bucket for each newer segment and
one read of 16 KiB.

**Seen on real processes** (one busy machine, 4 executors, `keelhaul bench --workload plain --rate 80000 --seconds 52`,
3,000,000 accounts, one run). An archive's disk was wiped and an executor killed, together, under load. The archive
fetched 155 MB and was current when next looked at, 3.5 s later. The executor had loaded its shard 0.6 s after it started.
A bit flipped in another archive's history was found by the scrub and mended within 4 s. Nothing was refused; p99 was 33 ms.

**Left open.** The file of headers is never pruned: 216 bytes a batch, 9 MB a day. In version 0.1, a history record that was damaged on
all three archives was lost, even while the sequencers' log still held it.
