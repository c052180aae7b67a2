# An id that was called `expired` could be applied after a recovery with slow clocks

**How it showed.** In the simulation, a payment was called `expired`, the disks were lost, and the venue came back with clocks that made its id seem fresh. It was sent again, and applied.
That took clocks that were over 15 minutes slow. Any slow clocks would do if the id had expired after the last transaction that was kept, even with no gap, or while the log's time stood still, or before an earlier recovery.

**Cause.** Only the log's entries said which ids were closed. `recover` [guessed](log-slow-clocks-end-a-gap-too-soon.md) from the time of the last transaction. The guess could not reach far back, since that time may be a false future, and must not stop all ids until then.

**Fix.** The log's own answer now survives. The registry keeps the times that are closed, the resolvers tell the posters, and they put them in a memo, whether or not a transaction follows.
Unless it has followed the old log to its known end, `recover` hands all such times to the new one, which takes no id of them. No clock is read, and a false future closes only the times of the ids that expired in it. The guess stays, for when a memo is missing.

To have the new sequencers wait for an operator would not have done. `up` confirms the clocks itself, right clocks would wait after a false future, and the last transaction says nothing of what came after it.

What is left is an answer that was given after the last memo, and whose entry is lost. Take a venue that calls an id `expired` at 12:05 while it cannot reach the ledger, loses all since 12:00, and comes back with clocks that say 12:02.
Take another that is struck at 12:00, and comes back at 12:02 with right clocks. Both have the same store, ledger and clocks, on the machine that recovers too. The second must take an id that was made at 12:02, so the first does.
Only evidence that is out of the disaster's reach before the answer is given can tell them apart, so `expired` would have to wait for the base ledger. Then no request in doubt could be settled while the ledger or the posters are down, which the venue has to trade through.
Results do not wait for the ledger either, and such a disaster loses those of the same moments.

**Test.** In [the simulation](../../crates/testing/sim-cluster/src/run/gaps/clocks.rs): `an_id_that_expired_in_a_gap_is_not_taken_by_clocks_that_are_hours_slow` and the four after it, with a `known_issue_…` for what is left.
The tests of the guess now cut the posters off from the resolvers, so that they still fail without it.

**Cost.** 8,640 more memos a day from each poster in steady trading, and more for each broker that has ids of other times closed. The formats of the registry, the memos and a resolver's progress have changed.
After a recovery, a time that was closed is refused as `unavailable`, [to its broker or to all](log-one-broker-closes-everybodys-ids.md), and so are up to 10 s after it. Right clocks meet that with ids that were over 50 s old at the disaster, and where the old log ran in a false future.
Streams are not affected.
