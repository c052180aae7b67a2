# A refusal is not damage

## The problem

An outside check had S3 refuse reads of `transactions/`, as a lifecycle rule or a narrow policy does. `recover` of 0.4 deleted 432 intact files of 432, kept no copy, and exited with 0.
The base ledger gave the transactions back, but not their ids or times. In another run, one second of `503 SlowDown` ended a recovery.

Three choices met, and each had looked reasonable:

- To [mend bad sectors](bugs/store-unreadable-object.md), an object that failed twice while others could be read was called damaged. A refusal fails twice too.
- Damage was three values of `io::ErrorKind`, so it could not be told from absence, or from any library's use of those kinds.
- `set_aside` copied "what can be read", and then deleted.

## Options

| | for | against |
|---|---|---|
| Take 403 out of the rule | two lines | Every status that nobody thought of stays deadly, such as 400 for a disabled KMS key. |
| Stop at every failed read | simplest | One bad sector stops every refill and recovery again. One old cold file holds a recovery up for the hours that a restore takes. |
| An error type of the store's own | the compiler checks each caller | It changes every signature of the history, which mixes the store's errors with the disk's, and a caller can still map a refusal to nothing. |
| **A verdict inside `io::Error`, and views** | An error without a verdict shows nothing, so forgetting is safe. | It is checked at run time. |

Only the last was built.

## The design

**[`Fault`](../crates/platform/store/src/fault.rs) says what a failure has shown.** Outside the store's crate, the only verdict that code can make is `damaged`, after a check of bytes.

**A refusal is an error, except through two views.** A *skipping* view records what it passes over, and panics if it is written through. A recovery and a refill read through one, and then answer for the list:
[a recovery](../crates/server/recovery/src/unread.rs) stands only if no such object could have changed it, and a refill only if it gives up no history that its disk holds.
A *mending* view lets an archive store again what lies on a bad sector, once the old file has a second hard link. That needs no read, so even an I/O error that passes costs nothing. S3 has no such link and needs none.

**Calls are retried in [one place](../crates/platform/store/src/retry.rs),** and the library's retries are off. Those covered no folder, and could not run in the simulation.

## Every delete and overwrite

In the store:

| what | by | is safe because |
|---|---|---|
| files beyond the tables' end, manifests of runs with holes, snapshots of lost batches | `recover` | `set_aside` reads twice, compares the size, writes a copy, reads that back, and only then deletes. It overwrites no earlier copy, and deletes nothing that it did not find. |
| leftovers of a history that was given up, and a damaged file that is not indexed yet | the history's checker | the same |
| a damaged file of transactions | the checker | `replace` keeps the old bytes in that way, and reads the new ones back. New files are only ever created. |
| files of legs, parts of the index, manifests and their copies | the writer, the merger, the checker | They are pure functions of the files of transactions. |
| the manifest of a run with a damaged part | the checker | It has just read every file that the run is made from. |
| a damaged manifest | the catalog | Its bytes failed their proof, or have a second link. The backup has a copy. |
| runs that were merged | the sweep | The merged parts were read back, and a fresh listing shows their manifest. |
| pieces, pages of headers, snapshots, writes | the uploaders, the backup's check | They come from checksummed records of the same history. Parts are named by their hashes. |
| a damaged piece | the backup's check | Other pieces cover it, and it has just failed again. |
| old pieces, and the private halves of old snapshots | the backup's check | They lie before a snapshot that this check has read through, and their rows were read back from the tables. |
| old `writes/` | the uploader | They only save time in a refill. |
| old `start/` marks, leases, marks of the owner | archives, `init`, `recover` | They hold no data, and a later start is written first. |
| `backup/N` and `generations/N` | `recover` | It has just claimed N, which never ran. It touches no older backup. |
| drafts over an hour old; whatever is in an object's way | a folder | A draft was never confirmed. The other is renamed. |

`init` copies and deletes nothing when a store moves. It takes an unmarked store only if a whole listing shows it empty.

On local disks, a failed read stops the node or the command, and only "no such file" counts as absence:

| what | is safe because |
|---|---|
| an archive's old history | Posters have released it, a snapshot follows it, and its files in the tables were read back. It also stays while such a file is found damaged or refused, unless the disk is short of room. |
| an archive's old checkpoints and writes | A later checkpoint is synced, and they follow from a snapshot and the log. |
| what a refill writes over, or drops | It writes only where records fail their checksums, and stops at any that differ. It drops history before a hole only if every object could be read. |
| a log's pruned files | The archives have released them, or the ledger has synced its checkpoint. |
| a log's end, or a damaged entry | The end is torn or overruled, and never committed. An entry is written over with a peer's copy of itself. |
| small files, such as floors, plans, configurations and an audit's state | A draft is synced and then renamed. A log's head has two files, which are written in turn. |
| the referee's checkpoint, even if it cannot be read | It follows from the base ledger. |
| another venue's folder, at a node's start | A listing has shown that it holds only a blank start. |
| old folders, in a recovery | They are renamed. |

## Found on the way

- A missing bucket's 404 had the kind of a missing object.
- Nothing checked that an answer of 200 to a listing was a whole listing.
- Archives pruned history whose file in the tables nobody had read, and went on when they knew it to be damaged. A file now costs one more GET, as does each part of a merge. We have not measured what that takes from the rate of catching up.
- The backup's check deleted old snapshots first, and read the newest one last.
- A refused listing or DELETE ended each check of the backup, with a line at the level `debug`.

## Tests

[The simulation's](../crates/testing/sim-cluster/src/run/refusals.rs) fail each call of a recovery in turn, in three ways, and refuse reads, sizes and listings of 13 folders in a recovery and in a live venue.
No object's bytes may vanish, nothing may count as damaged, and a recovery must keep the same or stop. [The store's](../crates/platform/store/tests/refusals.rs) play 13 bad answers and five bad listings over HTTP. Seeds with a bad store now have refusals too.

The first sweep failed at call 728 of 1,581. The answer to the creation of the owner's mark was lost, the retry found the mark, and `recover` took itself for a rival. The mark now holds a random number for that moment.
We had thought of retries as harmless, and a conditional write is the one call for which they are not.

We first had *any* unreadable object stop a recovery that met a gap. Of 300 seeds, 49 and 174 then failed: an old snapshot lay on a bad sector, and nothing mends one that a newer has replaced.
So the rule now passes over what is known not to fill a gap, and still stops at everything else.

The rule was still too blunt where the last files of `transactions/` were deleted. A part of the index on a bad sector was said to "hold later transactions", though its name ended at 23,726 and the backup
was whole through 60,577. We had compared names with the end of the tables, and not with what is kept. Now an object of the index is bounded by its name, and a file of either table by any later end of a file
that the legs or the index prove. Legs and the index fill no gap either, as the pass never reads them. A last file whose end nothing proves still stops a recovery, and so does one that cannot be set aside.

## What stays

- A server that answers a read with status 200 and the same wrong bytes every time has damaged the object, as far as anyone can tell.
- A whole folder of a `file://` store that is a link to a missing mount is listed as empty. Reads of its files are refused, as they should be.
- A missing file directly after an unreadable one is not noticed by `recover`, but only by the archives' checker afterwards.
