# A poster that was cut off from the ledger vouched for a venue that had been restored

**How it showed.** One poster heard no more from the base ledger, and the other posted on and then stopped. Gateways that restarted said that less was final than before. When the venue's disks and store were
put back to an earlier copy, they served it, and sequence numbers that were final went to other transactions.

**Cause.** A poster went on announcing the last header that it had seen, which the earlier copy had too. A gateway took that for the ledger's newest, and [did not look for itself](promises-no-poster-no-service.md).

**Fix.** After a second without the ledger, a poster marks its finding as stale, and tells the gateways no stages. A gateway then reads the ledger itself, and a stale finding never replaces one about a later header.

**Test.** In [`upkeep.rs`](../../crates/testing/sim-cluster/src/run/tests/upkeep.rs): `a_venue_that_was_restored_is_not_served_on_the_word_of_a_poster_that_is_cut_off_from_the_ledger` and
`a_gateway_that_restarts_does_not_take_the_stages_from_a_poster_that_is_cut_off_from_the_ledger`.

**Cost.** A gateway that restarts while the ledger is down waits 5 s before it serves, and leaves the stages out of its status, as it does with no poster. The message has one more field.
