# A gateway that restarted said that nothing was final

**How it showed.** With the posters down, a restarted gateway was healthy, said that `final` was 0, and called a final transaction `executed`.

**Cause.** It knew the stages only from posters, and began with zeros that it could not tell from knowledge.

**Fix.** It [reads the ledger itself](promises-no-poster-no-service.md) while the posters are silent. Until somebody has looked there, its status leaves the three stages out, and a `stage` is `unknown`.

**Test.** In [`upkeep.rs`](../../crates/testing/sim-cluster/src/run/tests/upkeep.rs): `gateways_that_restart_while_no_poster_is_up_serve_and_know_what_is_final` and `a_gateway_that_has_never_heard_of_the_ledger_does_not_say_that_nothing_is_final`.

**Cost.** The API changed: `anchored`, `published` and `final` are optional. Refusing the whole status would have blinded the operator just while the ledger is down.
