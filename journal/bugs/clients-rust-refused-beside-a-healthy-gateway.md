# The Rust client reported `unavailable` beside a healthy gateway

**Found by** an independent test of the clients, by a model. The streams' case showed in [the faults at the peak](../each-node-fails-at-the-peak.md#what-was-traced).

**How it showed.** One gateway had restarted within 20 s, and the other was cut off. Most clients gave their callers its refusal. A request on a stream got that even with a session open to a healthy gateway.

**Cause.** Only requests with ids were diverted, and only to open sessions. A session that had just opened counted for no more than one that was known to be cut off.

**Fix.** If no open gateway is in touch, the queue waits until each closed one has been dialed since. A gateway of which nothing bad is known goes before one that is cut off. Streams are diverted too. A stream first hears its other answers, since to abandon them would leave it in doubt.

**Tests.** `unavailable_counts_only_once_the_gateway_without_a_session_has_been_dialed`, `requests_that_a_gateway_finds_unavailable_are_refused_only_once_the_others_have_said_so_too`, and for all four clients `a_gateway_that_has_come_back_is_dialed_before_anothers_unavailable_counts`.

**Cost.** In an outage the first `unavailable` comes later by one dial, which takes 3 s if the other gateway's host is silent, and 6 s if its process is paused.
