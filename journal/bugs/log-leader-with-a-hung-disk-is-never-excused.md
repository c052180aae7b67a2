# A leader with a hung disk is never excused (open)

**Found by** an independent test of the operator's tools, by a model. 0.5.0 has it too.

**How it showed.** The leader's disk hung, and the venue went on. Long after `excuse_ms`, a healthy follower restarted, and the two whole sequencers then served nothing. With a follower's disk hung, they served. Nothing was lost.

**Cause.** `Election::cause_to_resign` lets such a leader lead for as long as both followers answer, until 16 MiB wait for its disk. A leader is never excused. So this is one more way into [a majority that waits for the third](log-majority-waits-for-the-third.md).

**No fix is built.** The leader could resign once its disk has hung for some seconds, whoever answers. That changes when elections happen, so the bounds on failover would need measuring again.

**Test.** [Its script](../../tests/known-bugs/log-leader-with-a-hung-disk-is-never-excused.py) is expected to fail.
