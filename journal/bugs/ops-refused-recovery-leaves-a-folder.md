# A refused recovery left an empty `config` folder

**Found by** CI.

**How it showed.** Two tests found that `recover --confirm` had made that folder on a spare machine, though it said that nothing was changed.

**Cause.** The plan's new lock is on `config`, and made it if it was missing.

**Fix.** It is locked only if it exists.

**Test.** `a_take_over_that_the_ledger_would_refuse_or_cannot_record_changes_nothing`, in [generations.rs](../../crates/cli/tests/operations/recovery/generations.rs). It failed before the fix.

**Cost.** A folder that held only `plan.json` had no such lock, until [the folder's own lock stood in](ops-starting-up-undoes-a-rotations-ca.md).
