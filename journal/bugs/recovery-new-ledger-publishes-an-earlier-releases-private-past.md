# A new ledger got the private past of an earlier release's venue

**Found by** an independent test of recovery and settlement, by a model.

**How it showed.** A venue went from `never` to `always` under an earlier release, lost its ledger, and was recovered by this one. The new ledger got 31,632 bytes, where the old one had 2,856.

**Cause.** Only the archives took a missing record for a private past, and they asked the new, empty ledger how far that went. `recover` took it for a public one.

**Fix.** If a recovery gives up the ledger of a venue that has had mirrors and has no record, all that it keeps counts as private. A venue with mirrors and the default mode used to store no record either, so its archives now store one, with `knows_past`.

**Test.** [`a_new_ledger_gets_no_body_of_a_venue_with_mirrors_unless_a_record_says_that_it_was_public`](../../crates/cli/tests/operations/recovery/older_plans.rs).

**Cost.** `plan/publish` has one more field, which may be absent. A venue with mirrors that was never private, and loses its ledger before this release has run on it, needs mirrors, and gets certificates for its past in place of bodies.
