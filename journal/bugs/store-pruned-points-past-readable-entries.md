# `pruned` pointed past entries that could be read

**Found by** an independent test of the fixes to `recover`, by a model.

**How it showed.** With transactions 4 to 10 lost, `next` was 13, though 11 could be read. A broker that followed it missed its entries.

**Cause.** `next` was where the archives' own files begin. That was right when there was no store to read from.

**Fix.** The archive tries the following row groups and files, up to 16, and names the first that it can read or has not tried.

**Test.** `the_transactions_of_a_lost_file_are_said_to_be_pruned_until_it_is_back`, in [damage.rs](../../crates/roles/history/tests/history/damage.rs). It failed before the fix. It used to assert the old number. It now wants the next file's first, and reads that.

**What we missed.** A page that ran into the loss dropped what it had read, so `next` still passed over the entries before it. Our test read one entry at a time, and an independent test of the fix found that. Such a page now ends before the loss (`an_old_file_of_the_tables_that_no_mirror_can_replace_may_be_given_up`).

**Cost.** A loss of over 16 files answers `pruned` several times.
