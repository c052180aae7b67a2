# A running venue stopped storing at an old hole, and called itself healthy

**How it showed.** An old file of `transactions/` and the index were lost. `stored` went back to the hole and stayed there, so nothing was pruned any more, and `/health` said 200.

**Cause.** The index is made from the files in order, and each range needs the assets, accounts and dates of all before it.

**Fix.** Those are in the runs' manifests, which a running archive has in memory. When it comes to a file that is lost and pruned, it stores that run's manifest again, without its parts, and goes on. No merge takes such a run, and whatever needs its rows gets no answer. It is made again once the file is back, or by `recover`.
At first that made the lost transactions `unavailable` where they had been `pruned`, so `export log` no longer fell back on the base ledger. Now those of any lost file are `pruned`, under a whole index too.
An archive that started after the loss had no manifest, and storing still waited. So each manifest now has a copy in the backup, which is written with it, checked, and deleted with it.
If that is lost too, storing waits, and the archives say so in `/health`. That is open, and `known_issue_storing_goes_on_past_an_old_hole_though_the_backup_is_lost_too_and_no_historian_saw_the_index` shows it.
The archive's checkpoint has the assets and accounts, but not where the lost files ended, when the date moved, or the fingerprint of the last transaction. A manifest made from it would be a guess, and was not tried.

**Test.** `storing_goes_on_past_an_old_hole_though_the_index_is_lost_and_all_is_mended_when_the_file_is_back` and `a_historian_that_starts_before_an_old_hole_and_has_no_index_is_not_ready_until_the_file_is_back` and `the_transactions_of_a_lost_file_are_said_to_be_pruned_until_it_is_back` and `the_backup_has_a_copy_of_each_manifest_and_of_no_other` in [the tests of damage](../../crates/roles/history/tests/history/damage.rs).

**Cost.** One more small object is written for each range and each merge, under `backup/N/manifests/`.
