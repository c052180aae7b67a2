# A Python stream's first request of level 2 waited for a paused gateway

**Found by** an independent test of the fixes to the clients and commands, by a model.

**How it showed.** It took 6.4 s, though the other gateways answered.

**Cause.** The second copy was told to name the level. The client took that for a refusal in doubt, and heard the first copy out.

**Fix.** It names the level at once. The new request inherits the silent copy's doubt.

**Test.** `test_a_streams_first_request_of_a_level_does_not_wait_for_a_silent_gateway`.

**Cost.** None.
