# A list's first `auto` machine inherited a removed sequencer

**Found by** an independent test of the fixes to `init` and the store, by a model.

**How it showed.** Five sequencers shrank to four, and not three.

**Cause.** [An earlier fix](upgrade-old-plan-loses-an-auto-sequencer.md) took a plan with no `auto` hosts for one of 0.5.0.

**Fix.** The plan now always has the list, even if it is empty.

**Test.** `a_lists_first_auto_machine_does_not_inherit_a_replica_that_was_named`, in [tests.rs](../../crates/server/node/src/plan/tests.rs). It failed before the fix.

**Cost.** None.
