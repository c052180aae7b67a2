# A file that was made again after a recovery repeated the rows of later ones

**How it showed.** With the index lost and one early file damaged, 30 transactions became 51 rows for good.

**Cause.** The log says where each file ends, and the log that a recovery writes had lost that. So the new file ran over all that followed it.

**Fix.** The new backup ends a range wherever a file of either table ends. If nothing proves such an end, two files become one, and the archives set aside a damaged file that is left within it.

**Test.** `files_that_are_made_again_after_a_recovery_end_where_they_did` in [the simulation's gaps](../../crates/testing/sim-cluster/src/run/gaps.rs), and `a_damaged_file_of_legs_does_not_stay_beside_one_that_has_its_rows_too` in [the tests of repeated recoveries](../../crates/testing/sim-cluster/src/run/gaps/again.rs).

**Cost.** None.
