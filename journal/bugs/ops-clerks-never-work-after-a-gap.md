# The clerks never worked after a recovery with a gap

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A venue from 0.4 was recovered from the base ledger. A declared coupon was never paid.

**Cause.** The gap closes the venue's streams. The clerks' stream was excepted where requests are judged, but not where a stream's position is read. An unused closed stream reports 2, so the clerks sent 2 where 1 was expected.
The first guess, that the stream's fixed name kept it closed, was wrong.

**Fix.** The clerks' stream is never reported as in doubt.

**Test.** `after_a_hole_the_clerks_unused_stream_takes_the_number_that_it_says_it_expects`, in [holes.rs](../../crates/core/sequencing/tests/annex/holes.rs).

**Cost.** None. No request is judged differently.
