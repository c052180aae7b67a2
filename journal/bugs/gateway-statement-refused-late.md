# On full cores, a statement was refused after more than 5 s

**How it showed.** In the black box's `bucket` and `disasters`, on cores that were full, five statements got `unavailable` after 5.04 to 5.28 s. The store was away.

**Cause.** A statement is three calls to the gateway, and each has 4.4 s. Only a timeout of 4.8 s bounded their sum, and that began with the request's first step.
So 200 ms were left for the waits in the port's queue before and after, which came to as much as 480. Downloads of snapshots, and a session's dry runs and submissions with legs, had no bound on the sum at all.

**Fix.** Each of these has [one deadline](../../crates/server/api-server/src/deadline.rs), which counts from its arrival: 4 s for a read, and 4.6 s for a write, which is then `outcome_unknown`.
A request whose deadline has passed before it begins is refused, as one that is shed is. Both scenarios were kept afterwards, in one run each.

No deadline helps if the machine keeps an answer waiting for longer than the room that is left. And a session's plain submissions have only the gateway's 4.4 s, which begin when they are taken.
So one is still late if its session is over 0.6 s behind just as the log or the resolvers stand still. That is open, and [a `known_issue_…`](../../crates/server/api-server/src/api/late_session.rs) shows it.
On real processes, with the session about 1 s behind, the answer took 5.3 to 5.5 s when the resolvers were paused, and 4.8 to 5.0 when the sequencers were, as the gateway then gives up 0.6 s sooner.

**Test.** `a_read_that_no_node_can_serve_is_refused_with_time_to_spare` in [faults.rs](../../crates/cli/tests/api/faults.rs), and `what_a_call_has_waited_counts_…` in [deadline.rs](../../crates/server/api-server/src/deadline.rs).

**Cost.** A read that would have been served after 4 to 4.8 s is refused.
