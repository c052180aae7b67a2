# `recover` hangs at a torn write in an older release's ledger

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A venue of `up` had folders of 0.4. One ledger's was lost, and another's had a torn write. The rehearsal passed, and `recover --confirm` hung.

**Cause.** `recover` lets the ledger go on from its best log only if most disks are not whole. It counted the torn one as whole, but since [an earlier fix](log-older-releases-folder-hides-a-damaged-end.md) that replica doubts its end, and never joins.

**Fix.** No folder of an older release counts as whole there. The real run then does what the rehearsal did.

**Test.** `an_older_releases_logs_start_beside_an_empty_one_if_they_are_bootstrapped_unless_most_are_whole`.

**Cost.** None.
