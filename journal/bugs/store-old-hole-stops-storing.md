# One old lost file and a lost index ended storing for ever

**How it showed.** `stored` stood still and every statement was `unavailable`. `recover` called the tables whole, and changed nothing.

**Cause.** The index is made from the files in order, and cannot pass a hole. `recover` checked the files only as far back as the backup reached.

**Fix.** It checks every file that the index must be made from again, and takes a lost one from the base ledger. Until then the archives log the file and count it in `history_lost_files`, which pages.

**Test.** `an_old_file_that_is_lost_with_the_index_is_reported_and_a_recovery_brings_it_back` in [the simulation's remains](../../crates/testing/sim-cluster/src/run/remains.rs).

**Cost.** Such a recovery executes the whole history again. What the archives do until then has [a page of its own](store-live-hole-stops-storing.md).
