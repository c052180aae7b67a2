# A poster that was cut off from the ledger vouched for a venue that had been restored

**How it showed.** One poster heard no more from the base ledger, and the other posted on and then stopped. Gateways that restarted said that less was final than before. When the venue's disks and store were
put back to an earlier copy, they served it, and sequence numbers that were final went to other transactions.

**Cause.** A poster went on announcing the last header that it had seen, which the earlier copy had too. A gateway took that for the ledger's newest, and [did not look for itself](promises-no-poster-no-service.md).

**Fix.** After a second without the ledger, a poster marks its finding as stale, and tells the gateways no stages. A gateway then reads the ledger itself, and a stale finding never replaces one about a later header.
At first any answer of the ledger's ended that, so the venue was still served if the poster came back in touch but had yet to read the new entries, or found an old answer after a pause. Now only an answer that comes in time, and leaves no entry unread, does.

**Test.** In [`upkeep.rs`](../../crates/testing/sim-cluster/src/run/tests/upkeep.rs): `a_venue_that_was_restored_is_not_served_on_the_word_of_a_poster_that_is_cut_off_from_the_ledger`,
`a_gateway_that_restarts_does_not_take_the_stages_from_a_poster_that_is_cut_off_from_the_ledger`, `a_poster_that_is_back_in_touch_vouches_for_nothing_until_it_has_read_the_new_entries` and
`a_poster_does_not_vouch_for_its_old_view_on_an_answer_that_comes_late`.

**Cost.** A gateway that restarts while the ledger is down waits 5 s before it serves, and leaves the stages out of its status, as it does with no poster. The message has one more field.
A poster whose answers from the ledger all take over 250 ms is never believed, so the gateways read the ledger themselves.
