# A close made an archive take its own disk for damaged

**Found by** the archive's simulated test of waiting records, when failed work was for a time no longer repeated without end.

**How it showed.** Just after a close under load, all three archives reported a damaged file, turned unhealthy and refilled from the store. No file was damaged.

**Cause.** The worker got a copy of the newest segment's extent, and read ahead past the close. The blocks there were still queued for writing, which only the archive's own handle on the files knows.

**Fix.** The archive writes out its queue before the work begins.

**Test.** `records_wait_on_the_disk_through_checkpoints_and_a_power_cut_and_are_overdue_meanwhile`, in [the tests of closes](../../crates/roles/archive/tests/archive/closes.rs), now counts damaged files.

**Cost.** The archive's thread may wait for one sync at each close.
