# A leader misjudges slow and hung disks

**Found by** independent tests of the log, by a model, as two leads.

**How it showed.** With syncs of 400 ms on all three sequencers, 25 s brought 13 terms, and 226 of 241 payments failed. And in a test of replicas alone, a leader whose disk hung, and that reached one follower, led on and committed nothing, though the two followers could have.

**Cause.** A follower is silent while it syncs, but its leader writes on another thread and stays awake, so it took every sync for a lost quorum. It also counted its own copy whatever its disk did.

**Fix.** A replica allows its peers three times its own last sync, up to 1.8 s, both as a leader and in a round of votes. A leader does not count itself once a write has taken 4 s.

**What we had wrong.** We first changed only the leader's wait, and the test passed. Real processes still went through 10 terms, because each round of votes was overtaken by the next while the voters synced.
With both, the same run had 2 terms, one as the disks slowed and one as they recovered, and all 29 payments were acknowledged.

**Tests.** `a_leader_waits_for_followers_whose_disks_are_as_slow_as_its_own` and `a_leader_whose_disk_hangs_gives_way_if_it_reaches_only_one_of_its_followers`. Both failed before. The wait for votes was shown only on real processes.

**Cost.** A leader that is cut off just after a slow sync resigns up to 1.8 s later. Its followers do not wait for that, unless they still hear it.
