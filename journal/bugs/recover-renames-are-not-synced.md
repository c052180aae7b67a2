# A loss of power could undo the nodes' new files

**Found by** a review of the code, by a model. A trace of `recover --confirm` showed it: the command ended with `config/` and `recovery-1/` unsynced. No real loss of power was tried.

**Cause.** Each file was synced and renamed into place, but only `plan.json` had its folder synced. `init` and `rotate` write the same way.

**Fix.** Every such write syncs its folder, and so does each move of an old data folder. An auditor's state file is left as it is, since the older one is valid too.

**Test.** `claims::a_recovery_ends_only_when_every_file_that_it_renamed_would_outlast_a_loss_of_power`.

**Cost.** One more sync for each file that changes.
