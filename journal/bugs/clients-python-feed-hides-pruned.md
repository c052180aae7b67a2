# Python's feed never said `pruned`

**How it showed.** A feed from history that the store had lost connected again every 20 ms, for ever.

**Cause.** Over HTTP a feed's failure is its last comment, which the client ignored.

**Fix.** The client raises it.

**Test.** [The conformance suite](../../crates/cli/tests/clients/outages.rs), for all four clients: `each_clients_feed_says_why_it_cannot_go_on`.

**Cost.** None.
