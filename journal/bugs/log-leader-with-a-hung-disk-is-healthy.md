# A leader whose disk hung said that it was healthy

**How it showed.** The operator's check froze each node's file system in turn. A leading sequencer went on leading, as it should, but after 6 s its `/health` still answered 200.
That tells an operator that the next node may be touched, which would have left one working disk of three. Nothing was lost.

**Cause.** A leader writes its copy on another thread, and its followers make the majority. Its health went by what was committed, and not by what its own disk had.

**Fix.** A replica is unhealthy once its disk is 4 s behind its log. That covers the ledgers too.

**Test.** `a_leader_whose_disk_hangs_is_not_healthy` in [stalling_disk.rs](../../crates/platform/replicated-log/tests/log/stalling_disk.rs), and the operator's `disks_hang`.

**Cost.** None.
