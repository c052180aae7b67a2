# Knowing where a log ended

**Problem.** A census, `resume` and `recover` all argue from absence: a majority of whole disks lacks an entry, so it was never committed. But a log that had lost its end counted as whole.
A last file that is zeroed, cut at an entry's edge or gone has the same bytes as one that was never written.

| option | why not, or why |
|---|---|
| Stop counting a disk that has stray bytes after its last entry | A torn write leaves those too, so one power cut could stop the venue until `recover`. It misses zeros and a lost file. |
| Look for sound headers beyond a lost one | It saves the entries after a bad sector, so we do it. It shows nothing if the damage reaches the end. |
| Save the end in the metadata with each batch | It takes a second sync before every acknowledgement. |
| **Write the end to a small file after each sync, and sync that with the scrub** | It never claims a torn write, and costs one unsynced write of 56 bytes a batch. |

These were weighed by reasoning. Nothing was timed.

**Choice.** A disk is whole while its sound entries reach that *high-water mark*. We first meant to clear the metadata's flag instead. But with one of three replicas excused, the log would then have stopped though the other disk had everything.
A position can be reached again by copying. The mark is lowered, durably, before a leader overrules entries, and is never raised past a hole that may be a torn write.

Headers beyond a lost one give only the log's length. Their payloads are read once a peer has mended the gap, since a user's payload can be made to look like a header and an entry.
Only `recover` reads them without that, as it checks each against the chain of hashes.

**What remains.** After a loss of power the mark may be one scrub period behind, which is 2 s. Damage that wipes only entries of that time, on a disk that the majority needs, still passes for a torn write.
Only a second sync before each acknowledgement would close that. A folder from an earlier release has no mark until its replica has joined once, so [only damage that shows](bugs/log-older-releases-folder-hides-a-damaged-end.md) counts there.

**A seed moved.** Seed 81000959, in which `recover` refused a whole backup, stopped failing while this was built. Nothing here was aimed at it, and the order of events has probably only shifted. Its passing does not show that bug to be fixed.

## What a test of the fix found

An independent test of this change, by a model, found four more faults. The first three have tests in `lost_ends.rs`.

| fault | fix |
|---|---|
| A damaged mark was taken for none, so a disk that had lost it and its end was whole. | The metadata notes that a mark was made. If that cannot be read, the disk is not whole. |
| Deleting the mark did not accept a loss, as the headers beyond a bad sector raised it again. | They no longer raise a mark that was deleted. |
| A bad sector hid from `recover` how far a log was committed, and so that another was an old copy. | It reads that from the salvaged entries too. |
| After an accepted loss, a ledger kept a checkpoint beyond its log, and never served. | It applies the log again (`a_checkpoint_beyond_the_end_of_the_log_is_given_up`). So does one that has lost its end and could have copied it back. |
