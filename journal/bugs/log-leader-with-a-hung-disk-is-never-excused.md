# A leader with a hung disk is never excused

**Found by** an independent test of the operator's tools, by a model. 0.5.0 has it too.

**How it showed.** The leader's disk hung, and the venue went on. Long after `excuse_ms`, a healthy follower restarted, and the two whole sequencers then served nothing. With a follower's disk hung, they served. Nothing was lost.

**Cause.** `Election::cause_to_resign` let such a leader lead for as long as both followers answered, until 16 MiB waited for its disk. A leader is never excused. So this is one more way into [a majority that waits for the third](log-majority-waits-for-the-third.md).

**Fix.** A leader resigns once one write has taken 8 s, whoever answers. It then waits for its disk as a follower does, falls silent, and is excused after `excuse_ms`. For the 4 s before that, its `/health` says why.

**Test.** `a_leader_whose_disk_hangs_resigns_though_both_followers_answer`, in [stalling_disk.rs](../../crates/platform/replicated-log/tests/log/stalling_disk.rs). The script that showed it on real processes passed too, and was deleted.

**Cost.** One election. A follower that restarts before the excuse still stops the venue, as it does beside any silent replica.
