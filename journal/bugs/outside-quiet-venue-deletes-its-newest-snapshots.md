# A quiet venue deleted its newest snapshots

**Found by** a reading of the code that deletes, by a model, and then shown on a venue of 12,500,000 accounts whose log grew only by repeated requests.

**How it showed.** The store had a snapshot of the newest batch, and then no longer. The archive reported its newest snapshot as damaged, and the log before it had been pruned.

**Cause.** A snapshot's description is named after an entry of the log, and its state after a batch. Reads and repeats add entries and no batch, so over a quiet weekend several snapshots are of one batch.
Thinning checked that a successor was intact, and then deleted the third newest with `snapshots/parts/BATCH/`, which that very successor named. The same befell a snapshot that stayed for auditors, when the next was of its batch.

**Fix.** A state is deleted only if no description that is left is of its batch. An image has one canonical form, so snapshots of one batch name the same parts.

**Not chosen.** Naming parts after the entry would change keys that auditors use, and store a large state again for each quiet snapshot. Counting references part by part gains nothing while the form is canonical.

**The other places that delete** were read for the same mistake.

| what | verdict |
|---|---|
| a recovery, for a damaged manifest | It also set aside the batch's parts, which a description in the backup may name. Now only the manifest goes. |
| a recovery, for a snapshot of a lost history | It took a refused *delete* for an object that cannot be read, and left the snapshot in use. Now that is an error. |
| pages of the registry, pieces of the backup, writes | Their keys hold the entry, so no two owners share one. |
| runs of the index | Their keys hold the span, and one goes only while two readings of the store show a longer run over it. |

**Left.** An archive that is two snapshots behind may be writing the very state that another thins out. That can leave an old snapshot without some parts, but never one of the newest batch. It has [since been fixed](store-snapshot-is-thinned-out-as-it-is-written.md).

**Tests.** `a_state_stays_just_as_long_as_a_snapshot_of_its_batch_does`, in [thinning.rs](../../crates/roles/archive/src/backup/thinning.rs), tries every pattern of seven snapshots with and without a batch between them. The recovery's two cases are in [snapshots.rs](../../crates/platform/snapshot/tests/snapshots.rs).
