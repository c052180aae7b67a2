# `export` and `submit` gave up after 3 s if they began in an outage

**Found by** an independent test of the core, by a model, with the black box's `chaos` and seed 72.

**How it showed.** `export balances` began during a loss of power of 8 s, and failed with `unavailable`. Its `--timeout` promises to ride out faults for 120 s. `submit` did the same.

**Cause.** Every command first asks for the status, and took a cluster that gave none within 3 s to be down.

**Fix.** These two often run unattended. After the 3 s they now print the failure, and go on trying for the rest of `--timeout`.

**What we did not do.** The other commands still give up on their first call after 3 s. Somebody who has not started the venue should not wait two minutes for a balance.

**Test.** `submit_and_export_ride_out_an_outage_in_which_they_begin` in [outages.rs](../../crates/cli/tests/api/outages.rs).

**Cost.** Against a venue that stays down, the two now fail after `--timeout`, and not after 3 s.
