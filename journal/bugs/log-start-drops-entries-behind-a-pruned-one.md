# A start destroys the entries behind a bad sector in a pruned one

**Found by** an independent test of the log's fixes, by a model.

**How it showed.** `recover` kept 30 payments from a damaged folder. Once its sequencer had been started, they were gone.

**Cause.** No peer need have a pruned entry, so its lost header cannot be mended. The log began an empty file after the pruned point, and deleted the old one.

**Fix.** The new file keeps all that the lost header hid, behind enough zeros for the repairs. So the log keeps its length, and `recover` can salvage those entries at any stage of the repair.
The replica itself still takes them only from a peer, since a payload can be made to look like an entry. Merely renaming the old file would have let a repair end in the middle of such a payload.

**Test.** `entries_beyond_a_pruned_ones_lost_header_can_be_salvaged_until_they_are_repaired`.

**Cost.** That one file is up to twice as large until it is pruned.
