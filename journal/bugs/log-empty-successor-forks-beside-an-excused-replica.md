# An empty successor can fork a log that has excused a replica

**Found by** the model check of the log. It was then listed as a limit.

**How it showed.** C is excused, and A is replaced by an empty machine while it still runs. The successor commits with B. B's disk is put back, and it goes on with the old A, without those entries.

**Cause.** An empty disk could join once every quorum had a member that had run on. One disk was then all that remembered the replacement.

**Fix.** In that case an empty disk waits for the excused replica, or for `resume --confirm`, by which the operator says that the old process is gone. `resume` used to refuse there, as it counted only whole disks.

We thought of admitting it unasked if B had seen A's port refuse connections. But the fork needs a successor with the same host name, and then the refusal may come from the new machine.

**Test.** `an_empty_successor_beside_an_excused_replica_begins_no_history_that_one_old_disk_undoes`. Three older tests emptied a disk beside an excused replica, and now give that order too.

**Cost.** With one of three gone for good, emptying a second stops the log until an operator acts.

**What remains.** A successor on a *copy* of the disk [cannot be told from a restart](../a-fork-that-no-roster-avoids.md). The model has the rule, and forks without it (`AdmitsUnasked`).
