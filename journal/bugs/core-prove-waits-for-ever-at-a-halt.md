# `prove` waited for ever at a halted venue

**Found by** an independent test of the core, by a model.

**How it showed.** `prove` and `prove --item` waited for a batch that would not be posted, and never mentioned the halt.

**Cause.** A halt stops the posters, and neither wait looked for one.

**Fix.** Both waits end with an error that names the verdict.

**Test.** `prove_does_not_wait_for_a_batch_that_a_halted_venue_will_not_post`.

**Cost.** A `prove` that would have waited until the halt was lifted must be run again.
