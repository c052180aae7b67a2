# A following sequencer with slow syncs kept up, but was unhealthy

**Found by** an independent test of [the fix for nodes that wake](exec-woken-node-is-healthy.md), by a model. That fix caused it.

**How it showed.** With syncs of 1.1 s, a follower was unhealthy in 12 of 14 polls.

**Cause.** A follower syncs on its own thread. Each sync passed for a silence, after which no head counted for a second, and by then the next sync had begun.

**Fix.** A sync of under 4 s is left out of the silence. A longer one may have been a pause. A head is now dated from before the sync, where it used to seem younger by that much.

[The mirror's fix](core-mirror-with-slow-syncs-is-unhealthy.md) would have dated a head by the last ping that the leader answered. But pings go by waking time, so such a follower sends one about every 3 s, and has the answer stored 2 s later.

**Test.** `a_slow_sync_is_no_silence_but_a_pause_during_one_is` in [catch_up.rs](../../crates/core/timing/src/catch_up.rs).

**Cost.** After a pause of under 4 s within a sync, a follower may take heads of that age for new.
