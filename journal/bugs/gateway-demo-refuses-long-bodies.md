# The demo's address refused a body of over 2 MB, and gave no code

**How it showed.** A request of 3 MiB, which a gateway takes, got a bare 413. To a client, an answer without a code leaves the request in doubt.

**Cause.** The demo's front had its framework's limit.

**Fix.** It has the gateways' limit, and beyond that says `too_large`.

**Test.** [`proxies.rs`](../../crates/cli/tests/api/proxies.rs), `the_demos_front_takes_as_long_a_body_as_a_gateway_and_refuses_more_with_a_code`.

**Cost.** None.
