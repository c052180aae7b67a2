# A Python stream raised `Refused` for a payment that this very call made

**Found by** an independent test of the clients, by a model.

**How it showed.** Two senders were open at one number. One sent X, and the other X and Y. Y was paid, and its sender was told that it never would be.

**Cause.** The client made a refusal out of `replayed`, which the venue also sets on a request that is partly new.

**Fix.** It raises `Replayed`, which keeps the code `stream_conflict` and carries the results. No refusal follows results.

**Test.** `test_a_second_sender_is_refused_only_if_nothing_of_its_request_is_applied`, in `clients/python/tests/test_client.py`.

**Cost.** A program that catches only `Refused` to notice a second sender must catch `Replayed` too.

**What failed, and what is left.** `OutcomeUnknown` would have needed no new class. But the guide answers that with `resend`, which would hand a second sender the first one's results in silence.

Reading the Rust client for the same mistake showed one more. A stream that was opened after a crash took the pieces of a request that it had just split for unused, so a timeout just then refused them. `a_repeated_request_that_times_out_just_as_it_is_split_is_not_refused` shows it.
