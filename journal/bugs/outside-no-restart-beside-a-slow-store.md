# The venue did not restart beside a slow store

**Found by** an independent test of what the code assumes of its surroundings, by a model.

**How it showed.** After a stop of over two minutes, with calls of 0.8 s, it waited for an operator.

**Cause.** A reading of the store's clock counted only if four calls together took under 3 s.

**Fix.** A reading is a span as long as its renewal took, up to 20 s, and the node reports the moment in it that is nearest to its own clock. Timing only the write, or taking the middle, would have moved the edge by a second.

**Test.** `a_slow_store_shows_the_time_and_still_betrays_a_jump_of_this_nodes_clock`, in [store_check.rs](../../crates/server/recovery/src/lease/store_check.rs). It failed before the fix.

**Cost.** Beside a slow store, a jump in which all sequencers restart is believed up to 5 s plus the renewal's time. With the store away it is two minutes.
