# A deaf leader blocked elections on slow disks

**Found by** an independent test of the fixes for slow disks, by a model. The build before them has it too.

**How it showed.** With syncs of 200 to 350 ms, and a leader that could send but not hear, the two followers had no leader for the whole 20 s of 8 cuts in 22. Cuts both ways never did that.

**Cause.** The deaf replica asks for pre-votes every 30 ms, and each grant moved `voting_until` three syncs ahead in `Election::yield_to`. A follower that heard it ask before standing never stood.

**Fix.** A replica that hears a quorum gives way only once in a term to one that hears none. The pings already say which is which, so no message changed.
Only timers changed, and the model lets any replica stand at any moment, so it covers this as it is.

**What failed first.** Giving way only once to *every* rival. When replicas suddenly become 300 ms apart, nobody knows the round trip yet, and the renewals seem to be what keeps rivals quiet.
`far_replicas_keep_their_leader_and_replace_it_in_one_term` then waited 5.7 s for a leader, and not 1.7 s.

**Test.** `a_leader_that_cannot_hear_is_replaced_though_all_syncs_are_slow`, in [slow_disks.rs](../../crates/platform/replicated-log/tests/log/slow_disks.rs). Before the fix none of its 40 seeds had a leader within 20 s. Now each has one within five syncs.
It shows nothing unless the followers are still syncing when the leader resigns.

**Cost.** None was seen.

The same test found that [five sequencers still elected for a slow sync](log-five-sequencers-elect-for-a-slow-sync.md). And with syncs of 100 ms at 50,000 a second, 3 runs of 4 refused 7 to 45%. The control refused 2 to 4% too, on a crowded machine, so that is only a lead, which `log-slow-syncs-*` in tests/known-bugs keeps. On 16 idle cores, three runs and three controls refused nobody.
