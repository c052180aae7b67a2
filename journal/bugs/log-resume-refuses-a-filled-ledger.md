# `resume` refuses a filled ledger that missed an earlier one

**Found by** an independent test of [the screening of filled disks](log-resume-admits-a-copy-of-a-left-out-ledger.md), by a model. That fix caused it.

**How it showed.** C was excused. An emptied A filled from B, and stopped. A `resume` had B and C go on. Then C was lost and A returned. The next `resume` refused, though B had run throughout and held everything. The scene ran once, and passed before the fix.

**Cause,** by reading. `Resumptions::rules_out` goes by where A was first filled, which is before the record.

**No fix is built.** A first version of the screening went by A's later state, and could lose final entries. We kept the screening, since that loss is worse than this refusal, which names its way out.

**Test.** Its script was expected to fail.

**Since fixed** by [epochs and floors](../epochs-and-floors.md). The screening has gone. The scene is a passing test in [resuming.rs](../../crates/cli/tests/operations/resuming.rs).
