# A plan and a store from before the last recovery took over a venue that hung

**How it showed.** A venue of generation 1 hung. `recover --take-over`, with a plan and a copy of the store from generation 0, made a second generation 1, and said that it had left the order to stop. The nodes would ignore that order, as it was for their own generation.

**Cause.** `recover` refuses if a node says that it is of a later generation than the store, but one that hangs says nothing. Nor can an order be good for every generation: whoever had seen it could stop the new venue with it.

**Fix.** If a node does not answer, `recover` asks the base ledger, which it needs anyway. A ledger's file names the generation too, or the posters could not reach it. It answers `POST /generation`, and notes the number in its folder for when it is stopped.
That leaves a venue whose ledgers were never given their new files, and which has therefore settled nothing since its recovery.

**Test.** `a_plan_and_a_store_from_before_the_last_recovery_do_not_take_over_a_venue_that_hangs` in [the tests of generations](../../crates/cli/tests/operations/recovery/generations.rs).

**Cost.** The ledger's port has one more route, and a recovered ledger's folder an empty file, `generation.N`.
