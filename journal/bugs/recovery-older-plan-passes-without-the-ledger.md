# An older plan passed for the newest, where only the ledger knew better

**Found by** independent tests of the store and of recovery, by a model.

**How it showed.** A rotation that had not replaced the store's key left no mark in the store. With a plan from before it, `recover --new-ledger` brought the replaced secrets back.
And a plan from before a `--new-ledger` took the lost ledger for a witness if that turned up again.

**Cause.** The store's marks showed a rotation only by its key, and nothing there named the ledger.

**Fix.** The archives copy each replaced signing key from the ledger into [a record](../records-that-only-grow.md), with the ledger's name from their files. `recover` reads it from the store and from their folders. That does not depend on which release made the rotation, or on whether it reached the store.

**Our mistake.** A ledger is ranked by the generation that began it, and one that the store does not know ranked last. After a move to an empty store, the record's ledger then outranked its successor, which was refused. It now ranks no higher than the generation that recorded it.

**Tests.** `a_rotation_that_missed_the_store_still_shows_an_older_plan_once_the_ledger_is_lost` and `a_plan_from_before_a_new_ledger_does_not_take_the_lost_one_for_a_witness`, in [older_plans.rs](../../crates/cli/tests/operations/recovery/older_plans.rs).

**Cost.** One more object. It is there once an archive of this release has run.
