# An interrupted recovery voided every key

**Found by** an independent test of the operator's tools, by a model, on real processes. A run with `--folders current` was killed while its succession became final. The repeat kept every transaction, but voided the keys.

**Cause.** The ledger then bore the name of a generation without a lineage, which might have been one that ran and lost its records.

**Fix.** Before it touches the ledger, a run writes in `backup/N/follows` which generation it follows, if it knows that none ran in between. It empties that object before it gives out any file. A repeat believes it.

**Not chosen.** Believing any name that the store has marked. That run may itself have followed a generation from another copy of the store.

**Test.** `a_recovery_that_is_stopped_once_it_has_the_ledger_keeps_the_keys_unless_its_generation_may_have_run`.

**Cost.** Two small writes in each recovery.
