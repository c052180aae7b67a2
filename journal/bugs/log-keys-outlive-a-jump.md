# After a jump of the clocks was taken back, no key expired until the false time had come

**How it showed.** The sequencers believed a jump of a month, and the operator then set the time back. A key that was issued afterwards for one second lasted a month.

**Cause.** Keys went by the log's `time`, which never decreases.

**Fix.** They go by a time of their own, which follows the stamps back. As it does, the registry notes the keys that had expired and would work again, and ends them at the new time. A gateway follows it back only once it has learnt of those.

A recovery undid that. The tables have only the log's `time`, so bridging from them ended every key that expires by the false time, and the new sequencers were given that time too, and waited for an operator.
Now a time that stands still ages no key, and the sequencers are given the last stamp. If the jump itself lies in the tables, nothing says which keys were issued after it, so those are still ended.

That such a jump is believed cannot be mended if every node restarts in it. If the resolvers run on, [the sequencers ask them](log-restart-in-a-jump-ignores-resolvers.md). Take a venue that stops for nine hours, and one that restarts at once with every clock nine hours fast. The sequencers have the same disks and the same clocks in both, and an uptime says
nothing across a reboot. The first must go on without an operator, so the second does too. When its clocks are corrected, it looks like the first one with clocks that jump back, which must be ignored. So only an operator can tell.
A lasting wrong step of a few minutes is likewise just what the correction of a wrong clock looks like. And with one sequencer gone after a stop, two clocks that differ do not say which is right, so they wait for a correction or for the third.

What lasts after the clocks are right again follows from that. The log's `time` is promised never to decrease, so it stands still. An id that was called `expired`, or was applied and forgotten, can never be taken, nor can a key come back that may truly have expired.
A key that was issued in the jump ends at the time that its holder was told. After a step of under 15 minutes, right ids are taken at once, and the venue's time returns as fast as it left.

**Test.** In [the tests of authorization](../../crates/core/sequencing/tests/authorization.rs): `a_key_that_is_made_after_a_jump_was_taken_back_lives_as_long_as_it_says`.
In [the tests on real processes](../../crates/cli/tests/operations/clocks.rs): `after_a_jump_that_was_believed_and_taken_back_a_new_key_expires_in_time_and_no_old_one_returns`.
In [the simulation](../../crates/testing/sim-cluster/src/run/gaps/clocks.rs): `a_gap_does_not_end_a_key_by_the_time_of_a_jump_that_was_taken_back`.
In [the sequencer's tests](../../crates/roles/sequencer/tests/sequencer.rs), `two_clocks_that_differ_wait_…` and the two after it show the limits.

**Cost.** The registry's format has changed.
