# A second sender on a Python stream got `ok` for the first one's payment

**Found by** an independent test of the clients, by a model.

**How it showed.** With gateways 20 and 60 ms away, nine or ten calls returned `ok`, and five payments were made.

**Cause.** After a replay, the client waited 25 ms for its other copy, and then supposed that this had been the original.

**Fix.** It waits for its other copies until they end or the call's time is up. The constant is gone.

**Test.** `test_a_second_sender_is_told_though_its_request_was_late_and_went_twice`, which now has a distant gateway. It used to patch the 25 ms away, and so hid the bug.

**Cost.** If a gateway hangs just after it has taken a stream's request, that call takes up to 6 s.
