# A mirror with a full disk hung at a new key

**Found by** an independent test of settlement, by a model.

**How it showed.** It served until the venue added an auditor's key, and then answered nothing.

**Cause.** It saved the keys on its main thread, and a write waits for room.

**Fix.** The list is in force at once, and a worker saves it.

**Test.** `a_mirror_with_a_full_disk_serves_a_new_auditor`, in [disks.rs](../../crates/cli/tests/operations/disks.rs). It failed before the fix.

**Cost.** A mirror that restarts before the save, and hears no archive, has the earlier list, like one that was down at the change.
