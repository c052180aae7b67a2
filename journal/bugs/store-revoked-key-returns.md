# A revoked key paid again after a recovery

**How it showed.** A revocation's copy in `keys/` was deleted, and much later so were every disk and the piece of the backup that held it. `recover` bridged the hole, and called `keys` whole.

**Cause.** Nothing checked the copies once they were written, and nothing said how many there should be.

**Fix.** Each archive reads the copies back, and stores again what is missing or damaged. Every record of the history, every file of transactions and every copy says how many keys had been revoked. `recover` refuses if it knows of fewer than any of them says, unless it is given `--accept-lost-revocations`.

Two more roads were found afterwards. A last copy that was damaged or unreadable was passed over, so `recover` now refuses if such an object is named as the revocation of a key that would work. And a new backup holds no entry that revoked a key, so the lineage has the count too.

If nothing but the base ledger survives from after a revocation, [a memo there](store-revocation-without-a-trace.md) shows it.

**Test.** `the_copy_of_a_revocation_is_mended_and_no_recovery_passes_over_one_that_is_lost` in [the tests of a recovered venue's answers](../../crates/cli/tests/operations/recovery/answers.rs). `a_revocation_whose_only_copy_is_unreadable_or_damaged_is_not_passed_over` and `a_second_recovery_without_a_snapshot_knows_how_many_keys_were_revoked` are in [the tests of repeated recoveries](../../crates/testing/sim-cluster/src/run/gaps/again.rs).

**Cost.** A byte in each record. The formats of records, bundles, footers, the copies and the registry have changed.
