# A new ledger was made from an old store, though the mirrors knew better

**Found by** a review of the limits, by a model.

**How it showed.** `recover --new-ledger` from an old copy of the store dropped final transactions, and listed the mirrors that had them as whole.

**Cause.** We had taken a mirror to be ahead of the backup as a matter of course, and so to show nothing. But the archives give it only the headers that are in the backup.

**Fix.** `--new-ledger` refuses if a mirror holds a later batch than can be kept, unless it is given `--accept-lost-ledger-entries`.

**Not chosen.** To keep those batches. No header of the venue's own would vouch for them, and another firm may run the mirror.

**Test.** [`a_mirror_shows_that_a_new_ledger_would_be_made_from_an_old_copy_of_the_store`](../../crates/cli/tests/operations/recovery/new_ledger.rs).

**Cost.** None. Without mirrors or folders, still only an auditor's saved state shows the loss.
