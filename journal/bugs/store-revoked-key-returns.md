# A revoked key paid again after a recovery

**How it showed.** A revocation's copy in `keys/` was deleted, and much later so were every disk and the piece of the backup that held it. `recover` bridged the hole, and called `keys` whole.

**Cause.** Nothing checked the copies once they were written, and nothing said how many there should be.

**Fix.** Each archive reads the copies back, and stores again what is missing or damaged. Every record of the history, every file of transactions and every copy says how many keys had been revoked. `recover` refuses if it knows of fewer than any of them says, unless it is given `--accept-lost-revocations`.

The base ledger cannot say it. If nothing else survives from after a revocation, its loss still does not show.

**Test.** `the_copy_of_a_revocation_is_mended_and_no_recovery_passes_over_one_that_is_lost` in [the tests of a recovered venue's answers](../../crates/cli/tests/operations/recovery/answers.rs).

**Cost.** A byte in each record. The formats of records, bundles, footers, the copies and the registry have changed.
