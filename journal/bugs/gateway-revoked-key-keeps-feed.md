# A revoked key kept its feed at a gateway that was cut off from the resolvers

**How it showed.** Ten seconds after its revocation, a key was shown a new transaction.

**Cause.** A gateway hears of revocations from the resolvers, and a feed's entries come from the archives.

**Fix.** A stretch of the log goes to the feeds only once a resolver that has executed it has answered this gateway. A feed opens only if a resolver answers.

**Test.** `a_gateway_that_cannot_hear_of_a_revocation_gives_no_feed_an_entry` in [feeds.rs](../../crates/cli/tests/api/feeds.rs).

**Cost.** Entries and legs come one round trip to a resolver later, and wait while no resolver answers.
