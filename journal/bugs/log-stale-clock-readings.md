# Old readings of the peers' clocks made right ids malformed

**How it showed.** Fresh ids were `malformed` after a pause of 15 s, for ever with one sequencer dead and one slow, and after a slow clock was corrected.

**Cause.** The leader held its stamps to what its peers had last said, however long ago.

**Fix.** A sequencer asks its peers for the time, and an answer counts for 2 s from the question, so one that waited in a queue does not count at all. [Stamps come from the reckonings](log-jump-freezes-time.md), which a slow clock does not hold back.

**What remains.** For up to those 2 s after a correction, the peers' old readings outvote the leader's own clock, so a right id can be called `expired`. It is never applied.
`known_issue_a_bundle_just_after_a_correction_of_the_clocks_is_stamped_as_before_it` shows that. No fix has been tried.

**Test.** In [the sequencer's tests](../../crates/roles/sequencer/tests/sequencer.rs): `a_leader_that_wakes_first_from_a_pause_stamps_nothing_with_a_time_from_before_it` and `one_slow_clock_holds_nothing_back_when_another_sequencer_is_dead_or_restarts`.

**Cost.** A leader that has heard from no majority for 2 s needs one round trip before it appends a bundle.
