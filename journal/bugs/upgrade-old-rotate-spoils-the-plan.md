# 0.4's `rotate` dropped a resized venue's founders

**Found by** an independent test of upgrades, by a model.

**How it showed.** After it, no sequencer, archive or ledger started on its folder.

**Cause.** The plan kept format 4, and 0.4 writes a plan back without the fields that it does not know.

**Fix.** Such a plan is saved with format 6, which 0.4 refuses. Format 5 with a field for the old formats was the first idea, but 0.5.0 would have ignored that field and written files with the wrong formats.

**Test.** `a_plan_whose_founders_0_4_would_drop_has_a_format_that_it_refuses`, in [tests.rs](../../crates/server/node/src/plan/tests.rs). It failed before the fix.

**Cost.** 0.5.0's commands refuse that plan too. Its nodes still read their files.
