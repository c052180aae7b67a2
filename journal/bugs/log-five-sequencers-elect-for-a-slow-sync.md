# Five sequencers elected for a slow sync

**Found by** an independent test of the fixes for slow disks, by a model.

**How it showed.** Three of four followers stalled in a sync for 300 ms, and an election came of it 24 times in 24. If all four stalled, none did.

**Cause.** A leader that hears no quorum falls silent. It resigned at the first request for a pre-vote, which shows that a follower is awake. Of three replicas those two are a quorum, but of five they are not, so the election waited for the same syncs.

**Fix.** It resigns once those who have asked make a quorum with it. Nothing changes for three replicas. Forgetting only the one who asked was not built: of three, the leader would then wait 1.2 s for a dead third.

**Test.** `no_election_comes_of_three_of_four_followers_that_stall_in_a_sync`, in [slow_disks.rs](../../crates/platform/replicated-log/tests/log/slow_disks.rs), which fails without the fix.

**Cost.** A leader of five that is cut off with one follower calls itself leader for up to 1.2 s, as a lone one does. It sends no heartbeats meanwhile, so the other three replace it as soon as before.
