# A move of the store that failed left the venue shut out of its own

**How it showed.** `init --store` could not write the plan, and the move was given up. The old store had been marked as left, so nothing was backed up any more, and a plain `init` did not mend that.

**Cause.** The mark came before the plan, so that no second try could forget it.

**Fix.** The plan is written first, and lists the stores that are yet to be marked. So a store is marked only once the plan names another, and any later `init` finishes the move or takes it back.
At first a move back that failed left the earlier store unmarked for good, so a node with a file from before both moves could back up there. The plan now lists that store before its mark is taken away.
As with any move, an `init` that is killed midway must be followed by another.

**Test.** `a_move_of_the_store_that_fails_and_is_given_up_leaves_the_old_one_in_use` and `a_move_back_that_fails_and_is_given_up_leaves_the_old_files_shut_out` in [the plan's tests](../../crates/server/node/src/plan/tests.rs).

**Cost.** During a move, `plan.json` has the new `stores_to_leave`.
