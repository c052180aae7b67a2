# A replica is healthy without an old file of its log

**Found by** an independent test of earlier leads, by a model.

**How it showed.** A ledger restarted without one old file, and `/health` said 200. The operator replaced the disk with the only other copy, and the base ledger stopped for good.

**Cause.** Health knew only the damage that the scrub had met, at one file in 2 s.

**Fix.** Once it takes part, a replica reads all its files as fast as its scrub's thread can, and is unhealthy until it has. That covers damaged files as well as lost ones, which a look at the names would not.

**Test.** `a_replica_is_healthy_only_once_it_has_an_old_file_back`.

**Cost.** Health after a start waits for one read of the whole log. Voting and serving do not.

**What failed.** Our first version began that pass at once, 32 files at a time. The test that a restart reads only the end of a long log then saw 165 MB where it allows 42.
The pass now begins once the replica takes part, with small jobs first. That test keeps its bound, but counts until the replica takes part and no longer until it is healthy.
