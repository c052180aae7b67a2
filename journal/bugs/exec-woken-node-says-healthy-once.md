# A node that woke was healthy once

**Found by** an independent test of [an earlier fix](exec-woken-node-is-healthy.md), by a model.

**How it showed.** After a pause of 6 s, 7 of 28 probes that had waited got 200, and 503 a moment later.

**Cause.** A report gives what the node believed in its last turn, and a turn runs its tasks before it advances the node.

**Fix.** The runtime knows when its loop last came round. If that is 4 s ago, it marks the report as not ready, whatever the role says.

We first meant to advance the node before the tasks of a late turn. That misses a pause which begins between the two, or within the advance.

**Test.** `a_report_that_waited_for_a_stopped_thread_does_not_say_what_the_node_believed_before` in [links.rs](../../crates/platform/runtime/tests/links.rs).

**Cost.** A role of any kind whose thread has stalled for 4 s is unhealthy for the probes that waited.
