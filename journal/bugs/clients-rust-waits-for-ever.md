# The Rust client could wait for ever for the balances

**How it showed.** [A `bench` once never returned](../refusing-on-evidence.md), so we read every wait in the client. A submission is answered by its deadline for as long as its runtime runs, and `bench` gives up on answers by itself, so we have not found that cause.

**Cause.** Two waits had no bound: [the feed's](clients-feed-stands-still-in-silence.md), and that of `Client::balances`, which asked again without a pause until an archive's state reached the wanted transaction.

**Fix.** `balances` pauses, and fails if the archives make no progress for the timeout.

**Test.** [`outages.rs`](../../crates/cli/tests/clients/outages.rs), `the_rust_client_gives_up_on_balances_that_never_come`.

**Cost.** None.
