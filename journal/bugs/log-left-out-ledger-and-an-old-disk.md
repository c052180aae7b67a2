# A left-out ledger and an old disk take back final entries

**Found by** an independent test of [the record of resumptions](log-hung-left-out-ledger-takes-back-final-entries.md), by a model. 0.5.0 has it too.

**How it showed.** `resume` had A and C go on while B hung. Later C stopped, B woke, and A started on a copy of its disk from before that `resume`. The final height fell from 8 to 1.

**Cause.** A and B both had the old roster, which excuses C, so they elected a leader. No command ran, so nothing read the record. Unlike the sequencers, the ledgers have no witnesses.

**No fix is built.** Neither of the two holds anything that tells this from an ordinary restart. A fix needs a third party that remembers final heights, and the base ledger is meant to depend on none of the venue's nodes.

**Test.** Its script was expected to fail.

**Since fixed** by [epochs and floors](../epochs-and-floors.md). The archives are now that third party. The scene is a passing test in [resuming.rs](../../crates/cli/tests/operations/resuming.rs).
