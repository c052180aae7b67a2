# Files that prove their names, and ranges that the log ends

**The problem.** In version 0.2, one file of the index was copied over another. Each had true checksums, so a statement came back wrong with 200, an acknowledged number was
`not_found`, and then a negative balance aborted all three archives. Disks that were put back to an earlier copy did the same without any damage: the historian joined the store's
history to its own tail by sequence number alone.

## The proof

The tables must stay ordinary Parquet, so the proof cannot follow the file, as it does in the store's private objects.

| option | why not |
|---|---|
| a hash of each file, in the index's manifest | The index is made again from the tables, so it cannot vouch for them. |
| a proof of the directory, which lists the row groups | It leaves out the rest of the footer. We would read such a file, and no SQL engine could. |
| **a proof of the whole footer, inside the footer** | |

The footer is written with zeros in the proof's place, hashed with the venue's key and the file's name, and then patched. A reader checks that before it parses anything.
The directory has a BLAKE3 hash of each row group where it had a CRC, which anyone could have matched.

## The join

We meant to put the log's hash into each file. But a recovery that bridges a hole makes the log anew, with other hashes, and the tables outlive it. So a run's manifest holds a hash
of its last transaction, with its time and its result, and a historian neither answers from the store nor adds to it until it has found that transaction in its archive.
Every writer did the same before it wrote, so the last transaction speaks for all before it. The backup, which is never behind the tables, is compared by the log's hash.

## Mending

Every historian reads the files back in two rounds that take turns: one through what its archive has pruned, and one through what its archive still holds, since only then can a file of transactions
be made again. A bad run of the index loses its manifest, and the code that finishes an interrupted range does the rest. That is slow for a large run, and meanwhile holds up new files.
Making one part again in place would need every merge that led to it, and we did not build that.

- The first checker took every file of legs that had no rows for damaged, and made it again for ever. All tests passed. We saw it only because 800 seeds mended 4,247 files, far more
  than they had harmed. A seed whose store nobody harms now fails if anything is mended.
- Only the historian that writes did the rounds at first. When a rebuilt run joined the catalog to the runs after it, that one took the leap for a rival's work and stood by, and so nobody checked.
- A round began again only when it reached the end of the store, which under load moved as fast as it did. Deleted files stayed missing while every archive was healthy.
  A round's end is now fixed when it begins, and the two rounds no longer overlap.
- The merger waited for ever to see a run that it had committed, if another archive's checker deleted that first. It now merges again after a while.

## Where a file ends

Writers used to agree on that through the store, by a second consensus protocol. The checker showed its weakness: when a store had lost its tables, the checker made a file again with its
old range while the writer agreed on new ones, and rows came out twice. If ranges follow from the log, everybody makes the same file whenever they make it. We chose on paper:

| a range ends | why not |
|---|---|
| with every sixth batch | An idle venue never reaches it. |
| when the log's time passes a slot | An idle leader must append the time, and a clock that is set back would stop the tables. |
| **at an entry that the leader appends once a slot** | |

`EndRange` is made by the same few lines as a seal. A file also ends at a size, which is counted from its first transaction and so is the same for every writer.
The price is that the last slot's transactions wait for the tables while the sequencers have no leader.

It has a second price: a writer that is behind cannot make longer files, so **a store that takes more than a slot over one range is never caught up with**. The test on S3, whose slot is
200 ms, showed that on a very busy machine. Each range took 27 requests in a row, and 18 of them were listings, for each of which the test's server went through the whole bucket.

| change | the test, with load averages of 80 to 290 on 32 cores |
|---|---|
| none | gave up after 190 s |
| listings go one level at a time, which that server answers from the folder alone | stored 3 of 5 ranges a second, and gave up after 325 s |
| also, a range's legs and index are written at once, and a visit that follows another does not look again | fell behind, at the highest load, and was stopped |
| also, the writer adds its own run to its catalog instead of listing the manifests | passed in 34 s |

A writer that was behind then waited for 11 requests for each range. (It now [takes up to 16 ranges at once](background-work.md#history-on-several-cores).) We did not let one look at the owner's marks serve for a while, which would have let more writes into the wrong store.
