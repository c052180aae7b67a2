# A leader keeps resigning beside a slower disk (open)

**Found by** an independent test of the operator's tools, by a model.

**How it shows.** One of three sequencers is down, and the other follower takes 400 ms for a sync. 30 s brought 67 terms, and none of 128 payments was acknowledged. With the leader's disk as slow, all were. Nothing is lost.

**Cause.** A follower is silent while it syncs. [A leader allows for that](log-leader-misjudges-slow-and-hung-disks.md) by its own last sync, so one with a quick disk takes each of the follower's for a lost quorum, and resigns. Its log is the longer, so it is elected again.

**No fix is built.** Both ideas touch only liveness, but they change the timing of elections, and so need the simulation's bounds on failover to be measured again.

1. Always wait the longest time, 1.8 s. But followers that hear a leader elect no other, so a leader that has gone deaf would then stop the venue for that long.
2. Double the wait whenever a leader that resigned for silence wins the very next term. It must shrink again, or one such episode slows a later failover just as much.

**Test.** [Its script](../../tests/known-bugs/log-leader-keeps-resigning-beside-a-slower-disk.py) is expected to fail.
