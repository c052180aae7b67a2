# A mirror with slow syncs kept up, but was mostly unhealthy

**Found by** an independent test of [the fix for nodes that wake](exec-woken-node-is-healthy.md), by a model. That fix caused it.

**How it showed.** With syncs of 550 ms a mirror was at most one batch behind, and unhealthy in 80% of the polls.

**Cause.** A mirror asks nothing while it writes. That second passed for a silence, after which no head counted for another, and by then the next write had begun.

**Fix.** A mirror hears only answers to its own requests, so it need not guess their age. A head counts as of when it was asked for. The same case is now healthy in 268 of 268 polls.

**Test.** `a_mirror_that_asks_seldom_is_healthy_but_not_on_an_answer_that_waited` in [node.rs](../../crates/roles/mirror/src/node.rs).

**Cost.** None. A following sequencer [had the same fault](log-follower-with-slow-syncs-is-unhealthy.md).
