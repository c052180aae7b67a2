# Trades made under an older plan's `never` were published on a new ledger

**Found by** an independent test of recovery and settlement, by a model.

**How it showed.** A venue went from `never` to `always`, back by its older plan, and to `always` again. Its status said `never` meanwhile. A new ledger then got 32,180 bytes, where the old one had 3,911.

**Cause.** The older `never` had the lower number, so the record stayed `always`, and nothing noted what those archives certified. The design had only asked whether an older file could publish more.

**Fix.** `init` and `up` give a plan's `never` a new number if the store has a later choice. An archive that runs on an outranked `never` all the same raises the private bound to each certificate that becomes final.

**Tests.** [`an_older_plan_that_makes_the_venue_private_again_is_the_newest_choice`](../../crates/cli/tests/operations/recovery/older_plans.rs) and [`what_an_outranked_file_has_certified_in_private_stays_private`](../../crates/roles/poster/src/recorder.rs).

**Cost.** Such an archive writes the record once in a slot. The newer plan needs `--publish` again.

**What remains.** If the older files reach the archives with no `init` or `up` that read the store, the certificates that are not yet final when those archives stop are not noted.
