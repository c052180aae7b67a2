# The log's files, and what a bad checksum means

**Problem.** The log can grow to many GB while settlement lags, and neither memory nor restart time may grow
with it. And a bad checksum near its end is either a torn write, which must be dropped, or a flipped bit in a
committed entry, which must not be. Nothing on the disk tells which.

**Layout.** A file holds about 4 MiB of entries of one term, and is named by its first index and that term.
The listing is therefore the whole index: two numbers a file, and no index files to keep in step. Opening
reads the listing and the last file. A 400 MB log opened in 20 to 29 ms on a busy shared machine
(`commit_latency FOLDER 2000 10000 20`); larger ones were not measured. Old entries are read a file at a time,
and at most one message of them goes to followers in a turn. A replica that is recovering copies from a
follower where it can.

A file grows by a stretch of zeros at a time, as that makes its fsync [several times cheaper](where-the-time-went.md#2-the-logs-fsync).

**Damage.** The usual rule, that the log ends at the first bad checksum, loses committed entries as soon as
each replica has one flipped bit in its last file. `damage_in_the_last_file_of_every_replica_at_once_loses_nothing`
fails under that rule. Instead, as in protocol-aware recovery (Alagappan and others, 2018):

- Each entry's header is stored twice, apart from its payload's checksum, at a cost of 88 bytes an entry. A
  damaged payload leaves a *hole* whose index and term are known, and later entries stay readable.
- A hole is never served. Any peer's entry of that index and term fills it.
- The log is cut at a hole only if that is not known to be committed, and every peer says it has no such entry.
- A committed entry that is damaged everywhere stops its readers, and shows in `log_damaged_entries`.
- One file is read back every two seconds, so a gigabyte is checked in about nine minutes.

**Limit.** If both copies of a header in the *last* file are lost, the log does end there at the next start.
The replica then counts among the minority whose disks [may be old](restarting-without-trusting-the-disk.md).

## A lost file

A lost file left a hole whose entries took the term of the file before, and [that could fork the log](one-history.md#two-later-finds). We weighed three cures, and built the last.

| design | what is wrong with it |
|---|---|
| Delete the repair. A replica with any damage sets its files aside, and joins as an empty disk does. | A loss of power tears the last entry on every replica at once, and an empty disk is no witness, so the venue would not start. To excuse damage at the end brings back the rule that loses committed entries. |
| End the log at a lost file, as if the disk were old. | If each replica loses one file, all drop committed entries that they could have given each other. |
| **Each file's name also names the file before it.** At a start, a lost file is made again, empty, under its true name. | Only where several files in a row are lost across a change of term must the log end there. That disk then no longer counts as whole. |

Opening still reads only the listing and the last file, unless one is missing. The first file of a log is now repaired too, where its loss used to cost the whole log.
