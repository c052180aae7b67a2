# A `rotate` or `init` beside `recover` was silently undone

**Found by** an independent reading of the operator's tools, by a model.

**How it showed.** While `recover --confirm` waited out the lease, `rotate` said "Step 1 of 3". Both succeeded, and the plan had no rotation. After step 3, that would have let a thief's secrets in again.

**Cause.** Each command reads the plan, works, and writes all of it. Only `recover` and `up` took a lock.

**Fix.** All four lock `config/` before they read an existing plan. `up` lets go once its logs have started. The folder's own lock would not do, since `rotate` must work beside a running `up`. Nor would one on `plan.json`, which each save replaces.

**Test.** `neither_init_nor_rotate_nor_recover_changes_a_plan_that_another_command_has_read`, in [the plan's tests](../../crates/server/node/src/plan/tests.rs).

**Cost.** The second command waits 5 s, and then fails with the reason.
