# Python's `Replayed` escaped `except Refused`, and a reopened stream jammed

**Found by** an independent test of the clients, by a model.

**How it showed.** A program that followed 0.5.0's guide no longer caught a second sender. A stream that was opened with `next` took nothing more after a request beyond the feature level.

**Cause.** `Replayed` was never a refusal, even where the call had added nothing. And nothing could end the doubt about a request that an activation may still let in.

**Fix.** With no proxy, and every result a repeat, the error is both. A request beyond the level stays in doubt, but lets the next take its numbers, after which `resend` gives the refusal.

**Test.** `test_a_second_sender_of_the_same_is_refused_unless_a_proxy_may_have_sent_the_first_copy` and `test_a_reopened_stream_goes_on_after_a_request_beyond_the_feature_level`.

**Cost.** None.

**What failed, and what is left.** Behind a proxy, a stream's first copy beyond the level is still called refused, though a held copy could land at an activation. Calling it unknown would keep a loop of resends going for ever. A request with an id does stay in doubt, as the gateway checks the level before the id's age. Both need the log to close the reference, which we did not build.

**Undone,** with both tests. An independent test of the fix, by a model, found that it called paid requests refused. `replayed` is one flag for a whole request, so a second sender's [A, B] after [A] paid B and raised `Refused`. A request that had given way lost its doubt at the next failure, and a bare `resend` could send it in place of another. Both bugs are open again.
