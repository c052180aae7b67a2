# One way to mend an archive, and a backup that is checked

**The problem.** An archive had seven ways to mend itself, from copying a peer's records to falling back to the start of the log, and each had been added for a stall of the others.
Meanwhile nothing looked at the backup. With one piece deleted, or one bit flipped, every node stayed healthy, and a recovery found 683 of 8,043 transactions.
An archive that started before its store was mounted took the empty folder for its own.

## The store is the truth

Whatever an archive lacks, it now *refills* from the store, starts over from the newest snapshot, and catches up with blocks. A prototype had shown that the simulation passes that way.
It left two things open.

**Where do the blocks after the snapshot come from?** Peers kept a block's writes only until their next checkpoint.

| option | why not |
|---|---|
| every checkpoint becomes a snapshot, as in the prototype | Snapshots are kept for ever, and a quiet venue would store sixteen times as many. |
| the backup holds the writes too | They are larger than the history. We later added [a copy of the latest](when-every-archive-is-lost.md#not-executing-again-at-all), for when no peer is left. |
| **archives keep the writes from the last snapshot but one** | It costs disk, which goes on growing while the store is away. |

**What becomes of the old files?** The prototype deleted them first. That loses the last copy if the store has a hole, and fetches a day's backlog for one flipped bit. But the files are
[pure functions of the log](archive-files.md), so the download writes *into* them, skips the segments that are whole, and can harm nothing. The archive works on meanwhile, and gives
up its later checkpoint only when the refill has come and the log is known to continue from it. It then takes in again the blocks that it still holds. So nothing is lost that the store lacks.

The price is that an empty archive now waits while the store is away, where it used to copy from its peers.

## Measured

One machine of 32 cores ran both versions side by side, each with `plain` at 40,000 a second on 3,000,000 accounts and its store in a folder. **The machine was badly overloaded by other work,
with a load average of 110 to 160,** and both clusters refused some transactions. So these times are upper bounds, from one run. The checkpoint had 150 MB in 0.2 and 180 MB in 0.3, and the history grew from 230 to 470 MB.

| what was lost | healthy again in 0.2 | in 0.3 | of which the refill |
|---|---|---|---|
| one archive's disk, three times | 12 to 16 s | 18 to 25 s | none |
| one old history file | 10 s | 7 s | 1.2 s |
| all three archives' disks | 26 s | 20 s | 3.7 s |

In the first row the venue was so young that the peers still had every block, so the archive took 6 to 9 million transactions from them and needed no refill. In an earlier run, with a load average
of 70 to 100, the refill of an empty disk took 1.7 to 2.2 s. So the refill is the small part, and catching up is the large one. We did not measure it over S3, or with a day's backlog.

That earlier run also showed archives refilling again every two seconds while they waited for a resolver to execute the log for them. One that is only behind now first looks whether
the store has a later snapshot.

## Checking the backup

Each piece says where it begins, and its key where it ends, so a missing one shows as a gap. Every archive reads all pieces in order, at up to 80 objects or 4 MiB a second, compares
them with its own files, and uploads a gap again under the key that was missing. It then reads the newest snapshot, and stores a fresh one if that is damaged. In the run above, this took under 1% of a core
on each archive, and checking the tables 0.2%. At that pace one round of the 2 GiB that an archive keeps by default takes about nine minutes.

- A deleted first piece looks just like pruning. We first meant to tell them apart by what the peers say that they have pruned, but a peer may be down. Now a mark in the store says where the backup begins, and is written before anything is deleted.
- Four seeds in 1,200 reported damage in a store that nobody had harmed. A peer had deleted pieces whose headers were by then in a page, or a slow rival had replaced a piece by one that began later.
  So the checker looks at the store again before it believes a gap.
- A refill that meets a hole waits for a peer that can mend it. If there is none, it takes the history after the hole, so that trading goes on. The archive is then unhealthy, and deletes nothing from the backup, until the
  hole is mended or what it held is no longer needed.

## One history

The backup counts for an archive only as far as it has found the log's hash there in its own files. Nothing is anchored, pruned, put in the tables or stored as a snapshot beyond that. An archive that is
behind the store says how far the store reaches, which keeps old sequencers from giving out numbers again. One that finds another hash stops.
