# The Rust client waited for ever for a handshake or a session that a gateway left unanswered

**How it showed.** We put stand-ins in a gateway's place that go silent at each stage of a connection. Every call ended in time. But after silence in the TLS handshake, or before a session's headers, the client never tried that gateway again, so with no other all its later submissions failed.

**Cause.** The timeout for connecting covers only TCP, and the probes of HTTP/2 begin later, and are answered below the session.

**Fix.** Both waits have a timeout.

**Test.** [`silence.rs`](../../crates/cli/tests/clients/silence.rs), `every_call_ends_and_a_session_that_does_not_open_is_tried_again`.

**Cost.** None.
