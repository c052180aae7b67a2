# Sequencers that all restarted in a jump of their clocks believed it, though the resolvers knew better

**How it showed.** The sequencers' clocks jumped 80 s ahead, and all three were restarted. Entries then had the wrong `time`, and right ids were called `expired`.

**Cause.** Only sequencers were asked for the time, and to them such a jump looks like a stop. The resolvers keep the venue's time on their uptime, but told only gateways.

**Fix.** A sequencer that has not kept the time asks the resolvers too. Where the leader would have gone by the clocks, it goes by the resolvers if at least two agree, and most of those that answer.
A resolver counts only if a majority of the sequencers gave it the time, so that one wrong sequencer's does not come back as that of two nodes, and only if it has had no long pause since, which may have been a leap of its uptime.
Nor does one count that is over 15 minutes ahead of its own clock while the sequencers' show a stop of under 2 minutes: two that had missed that a jump was taken back put the venue into it again.
Clocks that differ, or are implausible, are not believed in any case, and the sequencers wait for them as before.

If only one resolver ran on, the jump is still believed, and must be while only resolvers are asked. That looks just like a true stop during which one machine's uptime went wrong, and one machine may neither stop the venue nor set its time.
Gateways keep the time too, but are no second witness: one may share the resolver's machine, and they are the nodes that face the brokers. The archives could be one, but keep no time.

**Test.** In [the tests on real processes](../../crates/cli/tests/operations/clocks.rs): `sequencers_that_all_restart_in_a_jump_do_not_believe_it_if_the_resolvers_ran_on`.
In [the sequencer's tests](../../crates/roles/sequencer/tests/sequencer.rs): `resolvers_that_ran_on_tell_a_jump_from_a_stop_at_once`, the four after it, and `a_weekends_stop_…` with the one after it.

**Cost.** After all sequencers have stopped, they start up to a second later if a resolver is silent. To restart them all no longer sets the venue's time by their clocks, which `resume --confirm` does.
Sequencers and resolvers may now exchange two messages that only sequencers did.
