# A node that woke was healthy while far behind

**Found by** an independent test at full size, by a model, on aaf7d2d3.

**How it showed.** A resolver that had been paused answered `/health` with 200 for 3 to 4 s, while 18,000,000 transactions behind.

**Cause.** `CatchUp` dated a head by when it was read. The first ones after a pause or a partition have waited in the sockets, so they are old, and soon reached.

**Fix.** After a silence of over a second, no head counts until the node has listened for a second without another. Nor does one that is lower than a head just heard, which covers a link that heals late. Resolvers, sequencers, archives, executors and mirrors share that.

We also thought of having the listener send its time, and the teller echo it. That is exact for one link. But a follower on the same paused machine would echo at once with an old head, so every hop would need it.

**Test.** `a_node_that_wakes_and_has_read_only_old_messages_is_not_healthy`, in [health.rs](../../crates/roles/resolver/tests/engine/health.rs), and the one in [catch_up.rs](../../crates/core/timing/src/catch_up.rs).

**Cost.** A node is healthy a second later after such a silence, but not after a start. The fix assumes that a node reads its sockets' backlog within that second, or hears a fresh head on another link.

**What it left.** A waiting probe [still got 200 once](exec-woken-node-says-healthy-once.md), and [a slow sync passed for a silence](log-follower-with-slow-syncs-is-unhealthy.md).
