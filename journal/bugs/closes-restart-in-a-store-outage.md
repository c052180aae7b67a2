# A day's fails were lost if the archives restarted while the store was away

**Found by** an independent test of a back office's weeks, by a model. A review by a model found the second half by reading.

**How it showed.** A day closed while the store was away, trading went on for a minute, and the archives were restarted in turn. `report` then said that the record was lost. A second close in the outage was lost with no restart, and so were closes that came faster than they were worked out.

**Cause.** After 60 s, or at once on a low disk, a checkpoint passed the close. The record was then only in memory, or not begun. The work also asserted that the close's block gave the same results again, in a program that aborts on a panic, and on every archive alike.

**Fix.** The close's checkpoint stays until the record is on the disk, and that until the store has it. The timer is gone. Another result is an error, for which the archive gives that close up and raises an alert. [Keeping a close](../keeping-a-close.md) has the designs that lost.

**Tests.** [The archive's tests of closes](../../crates/roles/archive/tests/archive/closes.rs), and `a_recovery_stores_the_records_that_wait_in_the_archives_folders`, in [those of the API](../../crates/cli/tests/api/closes/recoveries.rs).

**Cost.** The record is written to each archive's disk, and an older checkpoint may stay meanwhile. A store that refuses only `closes/` now holds up snapshots until a disk is short of room.
