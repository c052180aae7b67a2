# A new ledger got the bodies of a private past

**Found by** an independent test of older plans and mirrors, by a model.

**How it showed.** A venue traded under `--publish never`, and went to `always`. After `recover --new-ledger` it posted every body from batch 1: 31,000 bytes, where the old ledger had under 2,000.

**Cause.** Only the lost ledger knew which batches had been certified and not published.

**Fix.** [The archives' record](../records-that-only-grow.md) has the last private batch. On any ledger that lacks it, they certify up to there, and publish what follows. That also covers ledgers that go on from an old disk, and corrections. `recover` refuses if too few mirrors are left for that, and says to add some.

**Test.** [`a_new_ledger_gets_certificates_for_a_private_past_and_bodies_for_what_followed`](../../crates/cli/tests/operations/recovery/older_plans.rs).

**Cost.** Such a venue needs mirrors again for a new ledger, and they refill from the archives before anything is final.
