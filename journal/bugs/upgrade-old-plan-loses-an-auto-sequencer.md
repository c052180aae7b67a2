# A plan from 0.5.0 lost the replicas of an `auto` machine

**Found by** an independent test of the fixes to resizing, by a model.

**How it showed.** Taking an `auto` machine off the list left four of five sequencers.

**Cause.** Such a plan does not say which hosts were `auto`. The earlier fix guessed that a host was if the list had a new one.

**Fix.** That guess is deleted. `auto` only ever places the first three replicas of a role and their replacements, so their hosts are taken to be `auto`.

**Test.** `a_plan_that_does_not_name_its_auto_machines_keeps_the_replicas_of_one_that_goes`, in [tests.rs](../../crates/server/node/src/plan/tests.rs). It failed before the fix.

**Cost.** In the first `init` of such a plan, one of the first three that was named and is taken off is replaced, as in 0.5.0.
