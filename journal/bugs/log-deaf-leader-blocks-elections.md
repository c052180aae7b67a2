# A deaf leader blocks elections on slow disks (open)

**Found by** an independent test of the fixes for slow disks, by a model. The build before them has it too.

**How it showed.** With syncs of 200 to 350 ms, and a leader that could send but not hear, the two followers had no leader for the whole 20 s of 8 cuts in 22. Cuts both ways never did that.

**Cause,** by reading. The deaf replica asks for pre-votes every 30 ms, and each grant moves `voting_until` three syncs ahead in `Election::yield_to`. So no follower stands.

**No fix was tried.** A repeated pre-vote of the same candidate and term should not renew the wait.

The same test found that five sequencers still elect when three followers stall, 24 times in 24: one pre-vote makes a silent leader resign, though its sender has no majority either. And with syncs of 100 ms at 50,000 a second, 3 runs of 4 refused 7 to 45%. The control refused 2 to 4% too, on a crowded machine, so that is only a lead. On 16 idle cores, three runs and three controls refused nobody.

**Tests.** The three scripts `log-deaf-leader-*`, `log-five-sequencers-*` and `log-slow-syncs-*` in tests/known-bugs are expected to fail.
