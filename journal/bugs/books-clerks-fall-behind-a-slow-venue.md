# Clerks fall behind a venue that answers slowly (open)

**Found by** [the clerks' benchmark](../clerks.md#measurements).

**How it shows.** If each request takes a sixth of a second longer, 4,000 instructions take over a second.

**Cause.** A clerk has one request in flight, which begins at 500 items. We found no wrong decision or stall in that, and a clerk that is behind [says so](ops-clerks-health-hides-its-backlog.md).

**Why it is open.** Only more speed would help. Larger requests cost the brokers latency, and a second in flight would let two clerks sequence the same work.

**Test.** `known_issue_clerks_keep_up_with_a_venue_that_answers_slowly`, in [the clerks' simulated tests](../../crates/testing/sim-cluster/src/run/clerks/tests.rs), is expected to fail.
