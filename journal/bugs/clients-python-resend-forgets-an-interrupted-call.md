# Python's `resend` knew nothing of a call that was interrupted just as it ended

**Found by** a reading of the clients, by a model. [The first fix](clients-python-interrupt-and-slow-pages.md) had to be [undone](clients-python-resend-gives-an-earlier-payments-results.md).

**How it showed.** `resend` raised `ValueError` for a request that was applied.

**Cause.** The loop's thread forgot a submission before the caller's thread had its verdict. The first fix had each thread keep its submission, even one that another thread had then finished and been told of.

**Fix.** Only a call that ends by an interrupt leaves anything behind, and only if that very call settled a submission. One `resend` takes the verdict, which may be a refusal. A request that is still unsettled goes first, so an old verdict never confirms a later, equal payment.
The thread's next `submit` drops what it has left.

**Test.** `test_resend_gives_the_results_of_a_submit_that_was_interrupted_just_as_it_ended`, and the two after it.

**What is left.** An interrupt that comes after `submit` has returned is the caller's own. `resend` then raises `ValueError`, and sends nothing.
