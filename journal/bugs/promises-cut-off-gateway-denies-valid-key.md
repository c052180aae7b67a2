# A gateway that was cut off called a new key unknown or revoked

**How it showed.** The venue added a key at one gateway, and the other answered it with `unauthenticated`.

**Cause.** The gateway spoke from the keys that it had last learnt.

**Fix.** It says `unavailable` to a key that it does not know, unless its last turn was recent, it was in touch with the cluster, and it had learnt every change that it had heard of.

**Test.** [The conformance suite](../../crates/cli/tests/clients/outages.rs), for all four clients: `each_client_leaves_a_gateway_that_cannot_know_its_key_and_gives_up_a_feed_that_nobody_serves`.

**Cost.** While a gateway is out of touch, a wrong key gets 503 and not 401. A gateway takes a moment to notice a cut, and until then it still says 401.
