# A recovery left files missing if their hole reached into a second run of the index

**How it showed.** Five files of `transactions/` in a row were lost, and `recover` took their transactions from the base ledger. The archives made only the first three again, and then pruned the rest. The log answered `pruned` from then on.
In a long history that had lost the second run's manifest too, the archives stored nothing more after the recovery, and were unhealthy.

**Cause.** `recover` sets aside the runs of the index that hold a hole, so that the archives store that stretch again before they prune it. It knew only where each hole began. A later run within the same hole stayed, and vouched for files that were not there.
For the same reason, in [a long history](../../crates/server/recovery/README.md#old-files-of-the-tables), it passed over all of a hole that began earlier than it mends, even the part that the backup still had or the index needed.

**Fix.** A hole lasts until the next file, and every run that it reaches is set aside. One that begins too early is mended from where `recover` mends any other.

A run [with an older hole too](store-run-with-an-older-hole-set-aside.md) stays.

**Test.** `a_hole_takes_every_run_that_it_reaches_out_of_the_index` and `a_hole_that_begins_too_early_to_be_mended_is_mended_from_where_it_can_be` in [salvage.rs](../../crates/roles/history/tests/history/salvage.rs).

**Cost.** Those runs are made again too. Such an early hole now costs a recovery what a later one does: if the backup lacks any of the batches that are needed, it executes the history from an older snapshot, or from its start.
