# An older plan marked the current store as left

**Found by** an independent test of the fixes for older plans, by a model. [One of them](store-plan-from-before-a-recovery-cannot-follow-a-move.md) brought it.

**How it showed.** With a plan from before a recovery, `init --move-store` to an empty store marked the true one as left. Sequencers and archives turned unhealthy.

**Cause.** That fix let an older plan act as the store's newest generation, and did so for leaving a store too.

**Fix.** That one line is as it was. An older plan can follow a move, and cannot make one.

**Test.** `a_plan_from_before_a_recovery_does_not_mark_the_current_store_as_left`.

**Cost.** `init` may warn that it could not mark a store which the venue has left already.
