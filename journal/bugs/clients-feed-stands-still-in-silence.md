# A feed that no gateway could serve neither delivered nor failed

**How it showed.** With the archives dead, every client went from gateway to gateway without end, whatever its timeout.

**Cause.** Each new feed begins with a heartbeat, which the clients took for success.

**Fix.** A heartbeat says `caught_up` if the gateway has just read the log to its end. Only that, or progress, renews a client's patience.

**Test.** [The conformance suite](../../crates/cli/tests/clients/outages.rs), for all four clients: `each_client_leaves_a_gateway_that_cannot_know_its_key_and_gives_up_a_feed_that_nobody_serves`.

**Cost.** A field in a feed's batches, and a comment among its events.
