# Listed newcomers held up a restart beside an excused replica

**Found by** an independent test of the log, by a model.

**How it showed.** One of three sequencers was excused, and two more were listed but not started. A restart of the follower then stopped the venue until an operator acted.

**Cause.** A census needed answers from most of the *listed* replicas, since an old disk's roster may be from a time when there were fewer.

**Fix.** That is not needed if a replica of every quorum has run on, since the roster cannot have changed without one of those.

We had [rejected this](log-unstarted-newcomer-costs-a-spare.md), as a replaced process and one old disk could then go on under a roster that the log has outgrown. That was before [epochs](../epochs-and-floors.md). Such a start lacks a voter, so the archives now hold it to their floor, as they do the same two when the log has not grown.

**Tests.** `newcomers_that_never_start_hold_up_no_restart_beside_an_excused_replica` in [rosters.rs](../../crates/platform/replicated-log/tests/log/rosters.rs). The next one there shows why the rule stays if both restart together.

**Cost.** None.
