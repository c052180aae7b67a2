# An archive that restarted forgot a tie between executors, and took the false root

**How it showed.** Two executors differed on a shard's hash, and the batch was held up. An archive was restarted while the executor that was right was away. It took the false hash after 2 s, and its peers adopted its header.

**Cause.** Votes were kept only in memory, and a peer's header was adopted whatever the votes said.

**Fix.** An archive keeps the newest contested batch on its disk, and tells its peers of it. Up to that batch, a lone vote finishes nothing unless the topology has no other copy of that shard, and a peer's
header is adopted only once it is anchored.

**Test.** `a_tie_is_not_won_by_the_false_root_when_the_archives_restart` and `a_false_root_is_not_adopted_from_an_archive_that_never_heard_of_the_tie`, in [root_votes.rs](../../crates/roles/archive/tests/archive/root_votes.rs).

**Cost.** After a dispute, settlement waits for two agreeing copies of every shard that has two, and restarting the archives no longer ends the wait. An archive's status has one more field, and its folder may have one more file, `contested`.
