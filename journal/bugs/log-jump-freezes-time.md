# A passing jump of the clocks froze the log's time for a month

**How it showed.** Two sequencers' clocks went a month ahead for 4 s, and both restarted. Or all three did for 35 s, and none restarted. Every later entry had the same false `time`. Seed 10742 was the first case.

**Cause.** A stamp was read from the clocks, and [heuristics](../clocks-that-jump.md) guessed which jumps to ignore. A sequencer that had just started believed its clock, and any believed a jump of 30 s.

**Fix.** The sequencers keep a reckoning on their uptime, and a stamp is one that a majority has reached. Clocks within 15 minutes steer it by a tenth once they have been off for 30 s, and others not at all. A sequencer that starts takes it from a peer.
Only when none has kept it, [nor two resolvers](log-restart-in-a-jump-ignores-resolvers.md), do the clocks set it, and then [the length of the stop](../../docs/operators/starting.md#clocks) decides between going on, waiting 30 s and asking an operator.

We did not let the latest reckoning win, though that is simpler, since one machine whose uptime is wrong too would take the others along. Nor do clocks steer from any distance, since a bad day would then cost over two hours.
A small correction would take ten times its size, so each bundle also says how far the clocks are off, and an id may go by either time.

**Test.** In [the sequencer's tests](../../crates/roles/sequencer/tests/sequencer.rs): `a_jump_that_most_sequencers_make_and_restart_in_is_ignored`, `a_short_jump_that_all_restart_in_is_waited_out`, `a_jump_of_hours_is_ignored_however_long_it_lasts_unless_an_operator_confirms_it` and `a_stop_of_a_long_weekend_needs_a_short_wait_and_only_a_longer_one_an_operator`.
In [the tests on real processes](../../crates/cli/tests/operations/clocks.rs): `up_resumes_after_any_stop_and_other_starts_ask_an_operator_after_an_implausible_one`. The simulation now deals jumps of hours and of a month, either way, and lets any sequencer restart in them.

**Cost.** A start after all sequencers have stopped for over 2 minutes takes 30 s longer unless the resolvers ran on, and after over 7 days it needs an operator. So does a true step of over 15 minutes. While the clocks are off, ids are kept for longer.
A bundle has one byte more, the sequencers' messages have changed, and each writes a small file every 10 s. [What remains](../../docs/operators/starting.md#if-a-wrong-time-was-believed) cannot be told from a stop.
