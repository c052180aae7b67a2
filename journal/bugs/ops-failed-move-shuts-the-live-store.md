# A move of the store that failed left the venue shut out of its own

**How it showed.** `init --store` could not write the plan, and the move was given up. The old store had been marked as left, so nothing was backed up any more, and a plain `init` did not mend that.

**Cause.** The mark came before the plan, so that no second try could forget it.

**Fix.** The plan is written first, and lists the stores that are yet to be marked. So a store is marked only once the plan names another, and any later `init` finishes the move or takes it back.

**Test.** `a_move_of_the_store_that_fails_and_is_given_up_leaves_the_old_one_in_use` in [the plan's tests](../../crates/server/node/src/plan/tests.rs).

**Cost.** During a move, `plan.json` has the new `stores_to_leave`.
