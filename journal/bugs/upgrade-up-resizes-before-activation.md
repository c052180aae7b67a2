# Clerks let a venue from 0.4 be resized before activation

**Found by** an independent test of the fixes to `init` and the store, by a model.

**How it showed.** With clerks that 0.5.0 had added, `up --sequencers 5` succeeded, and the newcomers never counted.

**Cause.** [The earlier fix](upgrade-init-locks-0.4-out-before-activation.md) took any plan that 0.4 cannot read for an activated one, and so dropped a check that `up` had.

**Fix.** Later roles and changed replicas are each checked by themselves.

**Test.** `clerks_do_not_show_that_a_venue_from_0_4_is_activated`, in [tests.rs](../../crates/server/node/src/plan/tests.rs). It failed before the fix.

**Cost.** None.
