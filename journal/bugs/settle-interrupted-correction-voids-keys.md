# A recovery that was interrupted and repeated voided every key

**Found by** an independent test of settlement, by a model. It stopped `recover --correct --folders current --confirm` in its last wait. The second run reported `may_have_lost: tail`. A plain recovery did the same.

**Cause.** The second run reads the generation that the first has made, and no log shows where that one ends.

**Fix.** It ends where the first run knew the history to end, if it has taken no lease, neither the plan nor any folder is of it, old sequencers' folders are there, and the operator says again that they are current.
The first idea was to ask only for the lack of a lease. But a venue can trade without its store, and the store may be an old copy.

**Test.** `claims::a_recovery_that_is_interrupted_in_its_last_wait_and_repeated_keeps_the_keys`, which also holds the cases that must void.

**Cost.** None. Once the new plan is written, a repeat still voids the keys, since the venue may have run on copies of the new folders.
