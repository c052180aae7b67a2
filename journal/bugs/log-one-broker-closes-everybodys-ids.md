# One broker's ids in a false future made a recovered venue refuse everybody's

**How it showed.** In the simulation, a jump of a month was believed, and one broker sent ids of twenty times between the present and then. After a recovery with right clocks, another broker's fresh ids got `unavailable`.
With more such ids that would have lasted for the month, and no operator could lift it.

**Cause.** [The memo of what has expired](log-expired-in-a-gap-then-applied.md) had one set of times for all brokers. A broker chooses its ids' times, near ones were joined, and beyond eight stretches so were the oldest, across the present.

**Fix.** A memo says whose each stretch is, and a recovery keeps them apart. Only the stretch in which the log is forgetting ids is for all brokers, which keeps steady trading to one memo. No broker can choose that, as the venue has been through those times.
A broker's own stretches are now sixteen, and of the older half the nearest two are joined. So one that trades now and then in a long jump keeps the present open too.

A broker can still close its own present in a believed jump, and one that trades more than eight times far apart in a jump that is shorter than seven of its earlier pauses does so for the rest of that jump.
A recovery still believes every memo. To disbelieve one could apply an id that has expired, and whoever can forge one can [halt the venue](../../docs/operators/security.md) for good.
`known_issue_a_broker_that_trades_now_and_then_in_a_short_jump_…` and `known_issue_a_false_memo_of_closed_times_…` show those two.

**Test.** In [the simulation](../../crates/testing/sim-cluster/src/run/gaps/clocks.rs): `what_one_broker_has_closed_in_a_false_future_leaves_the_others_their_ids_after_a_recovery`. Also [those of the closed times](../../crates/core/sequencing/src/closed.rs).

**Cost.** The formats of the registry, the memos and a resolver's progress have changed. Posters hear of closed times up to 100 ms later, and get up to 250 bytes for each broker ten times a second from each resolver.
When trading resumes after a pause of over 15 minutes, they post a memo for every twenty brokers.
