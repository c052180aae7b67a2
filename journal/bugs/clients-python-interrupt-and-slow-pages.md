# Python's `resend` lost the results of an interrupted call, and its positions never crossed a slow line

**Found by** a reading of the clients, by a model.

**How it showed.** After an interrupt just as a stream's request ended, `resend` raised `ValueError`, though it was paid. A page of 50,000 positions needs about 3 Mbit/s to come within a copy's 6 s.

**Cause.** The loop's thread forgot a submission before the caller's thread had its results. The size of a page was fixed.

**Fix.** The caller's thread keeps its submission until it has the results. Pages begin at 2,000 items, and grow only while each takes under a second.

**Test.** `test_resend_gives_the_results_of_a_submit_that_was_interrupted_just_as_it_ended` and `test_pages_grow_only_as_far_as_the_line_bears`.

**Cost.** A long list takes three more pages.

**What we weighed, and what is left.** We did not change Go and Java, whose pages are several times smaller on the wire.

The fix of `resend` [was undone](clients-python-resend-gives-an-earlier-payments-results.md).
