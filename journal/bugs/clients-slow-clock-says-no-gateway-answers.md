# With a slow clock, the Rust client spun and then blamed the gateways

**How it showed.** `transfer` made hundreds of ids a second, each `expired`, and then said that no gateway answered.

**Cause.** An expired id of the client's own was always replaced.

**Fix.** It is replaced only if it has grown old by waiting, by the monotonic clock. Otherwise the request fails with `expired`, and names the clock.

**Test.** [The client's](../../crates/sdk/client/src/unordered/tests.rs) `an_id_that_expires_is_replaced_only_if_it_has_grown_old_by_waiting`, and `a_refusal_of_the_contents_ends_all_doubt` in [the conformance suite](../../crates/cli/tests/clients/scripted.rs), for all four clients.

**Cost.** None.
