# `resume` waited for a replica that was cut off

**Found by** an independent check of clients' records under faults, by a model.

**How it showed.** One sequencer was cut off from the other two, which restarted before it was excused. `resume --confirm` failed after 30 s, however often it was run, and nothing was served while the cut lasted.

**Cause.** The order left out those that the *operator* did not reach. What a census needs is whom the *replicas* reach.

**Fix.** A survey names the peers that answer that replica. `resume` leaves out whoever lacks the most links, and of two such the worse log, until all the rest hear each other. It then decides as if the others were silent. Both logs share that.

A replica that is left out has still answered the operator, so its word counts. If it knows of a commit that the group's best log lacks, the command refuses. Its last entry would be the wrong test, since a leader that is cut off goes on appending.

**Tests.** The last three in [operator.rs](../../crates/platform/replicated-log/tests/log/operator.rs).

**Cost.** Two more fields in a survey. A replica that starts in the instant before `resume --confirm` may be left out, as it would have been an instant earlier. It then rejoins by itself.
