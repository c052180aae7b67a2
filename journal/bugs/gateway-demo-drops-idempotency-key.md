# The demo's address paid twice for one `Idempotency-Key`

**How it showed.** The same request was sent twice to the console's address, and was applied twice.

**Cause.** The front passed on only two headers.

**Fix.** It passes on all but those that speak of the connection.

**Test.** [`proxies.rs`](../../crates/cli/tests/api/proxies.rs), `the_demos_front_pays_once_for_one_idempotency_key`.

**Cost.** None.
