# A plan and a store from before the last recovery took over a venue that hung

**How it showed.** A venue of generation 1 hung. `recover --take-over`, with a plan and a copy of the store from generation 0, made a second generation 1, and said that it had left the order to stop. The nodes would ignore that order, as it was for their own generation.

**Cause.** `recover` refuses if a node says that it is of a later generation than the store, but one that hangs says nothing. Nor can an order be good for every generation: whoever had seen it could stop the new venue with it.

**Fix.** If a node does not answer, `recover` asks the base ledger, which it needs anyway. A ledger's file names the generation too, or the posters could not reach it. It answers `POST /generation`, and notes the number in its folder for when it is stopped.
At first a venue that was down, and did not hang, still got a twin of its own generation. When its nodes came back, they took the store for theirs. Now `recover` always asks the ledger, and skips the numbers that it has served, up to 100 of them.

Ledgers that had not got their new files still showed no sign of the last recovery, which has [a page of its own](store-twin-before-the-ledgers-restart.md).

**Test.** `a_plan_and_a_store_from_before_the_last_recovery_do_not_take_over_a_venue_that_hangs` and `a_plan_and_a_store_from_before_the_last_recovery_shut_out_a_venue_that_is_down` in [the tests of generations](../../crates/cli/tests/operations/recovery/generations.rs).

**Cost.** The ledger's port has one more route, and a recovered ledger's folder an empty file, `generation.N`. A ledger that hangs holds `recover` up for 3 s more.
