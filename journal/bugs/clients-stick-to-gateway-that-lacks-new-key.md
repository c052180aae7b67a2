# Clients stayed with a gateway that did not know their key

**How it showed.** One client in two never paid, though a healthy gateway stood by.

**Cause.** [The gateway refused the key](promises-cut-off-gateway-denies-valid-key.md), and a refusal shows a gateway that works.

**Fix.** It now says `unavailable`, after which every client moves on.

**Test.** [The conformance suite](../../crates/cli/tests/clients/outages.rs), for all four clients: `each_client_leaves_a_gateway_that_cannot_know_its_key_and_gives_up_a_feed_that_nobody_serves`.

**Cost.** None.
