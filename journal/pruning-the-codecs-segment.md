# Pruning the codec's segment

**The problem.** A restarted poster compresses its segment again from the start, so archives kept that history. Nothing bounded its size, and [it filled their disks](bugs/store-codecs-segment-fills-the-archives.md). By calculation, 4,000,000 small transfers with long memos take 6 GB, and so does a day of 570 reads a second.

## Options

Only the last was built.

| | why not |
|---|---|
| End segments by the history's size | All who write to one ledger must cut alike, so it needs a switch. A recovery changes the history's size. A venue that is stuck would stay so, and reads make no batch to end a segment with. |
| End a segment when a disk is low | The cuts would no longer depend on the log alone, which is how archives check each other's bytes. |
| Count the pinned history in the backlog | That refuses sooner, and for ever all the same. |
| Make the codec's model again from the ledger's own frames | It needs neither disk nor store, and is the better design. But a poster reads only the ledger's tail, and a decoder cannot yet become an encoder. |
| Always prune what is final | Every restart would depend on the store. |
| **Prune it as a last resort, and read it from the tables** | |

Posters could already read from the tables, for a backlog that a hole in the backup has taken. Each batch is still checked against its header's hash.

It begins when the disk is tight, which is before brokers are refused. It stops before any file of the tables that is in doubt.

## Wrong guesses

- **That only the archive had to change.** A recovery put the whole segment into the new backup, which the same disks could then not refill from. It now begins where the old backup did.

## What still stands in the way

- If a file of the tables is lost after its rows were pruned, and all archives restart within that segment, publishing stops until the file is put back or the venue is recovered ([test](../crates/testing/sim-cluster/src/run/tests/upkeep.rs)). By reading, so it does if a recovery from the tables has cut a batch of that segment short, as they then have the longer batch's annex.
- In those cases, or if the backup has a flaw, a recovery keeps the whole segment, and needs disks that hold it.
- Before its first transaction a venue has no batch, and so no snapshot, and nothing is pruned. Reads can [fill its disks](../tests/known-bugs/store-reads-fill-a-venue-without-transactions.py). A snapshot without a batch would be a new format, which a recovery would have to start from.
