# One trap put a broker's lookups behind all slow calls

**Found by** an independent test of [an earlier fix](exec-others-listings-hold-up-a-brokers-instructions.md), by a model. Beside ten brokers' slow listings, its lookups took 0.65 s at the median.

**Cause.** A slow trap sends its reader's dear calls to the second thread for a minute, and that served calls in the order of their arrival.

**Fix.** Both threads [share their time fairly](../../crates/roles/resolver/src/dry_run/fair_queue.rs) among the readers, so being sorted wrongly costs little.
We did not forgive a reader at its next quick call, since it could then alternate, and keep the first thread busy.

**Test.** `a_reader_that_has_used_less_time_goes_first_among_the_slow_calls`, in [sideline.rs](../../crates/roles/resolver/src/dry_run/sideline.rs).

**Cost.** None that we know of. For that minute, such a lookup still waits for the one slow call that is under way.
