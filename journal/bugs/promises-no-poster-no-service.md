# Gateways that restarted while no poster was up never served

**How it showed.** Both posters were down, and both gateways restarted. They waited for ever for a poster to check the history against the base ledger.

**Cause.** Only posters made that check, and a gateway forgets its outcome when it stops.

**Fix.** A gateway that has heard no poster for a second makes the check itself, with the poster's own code. So no poster is needed, even at a cold start, and nothing is served unchecked unless the ledger is out of reach. [Nor does a poster count that is cut off](poster-cut-off-vouches.md).

**Test.** In [`upkeep.rs`](../../crates/testing/sim-cluster/src/run/tests/upkeep.rs): `gateways_that_restart_while_no_poster_is_up_serve_and_know_what_is_final`.

**Cost.** Gateways may now send the ledgers the three requests that read, which the public may make too. Without posters, each gateway polls a ledger twelve times a slot or more.
