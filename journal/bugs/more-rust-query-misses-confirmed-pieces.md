# The Rust client's query missed pieces that it had confirmed

**Found by** an independent test that followed other tests' leads, by a model.

**How it showed.** A request failed after 2,048 results, and the next query showed none of them.

**Cause.** Only a request that succeeded in full raised the number that queries must cover.

**Fix.** Every result raises it, as it is read from the session.

**Test.** `the_rust_client_has_seen_the_confirmed_pieces_of_a_request_that_failed`.

**Cost.** None.
