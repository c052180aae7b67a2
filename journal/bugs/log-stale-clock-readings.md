# Old readings of the peers' clocks made right ids malformed

**How it showed.** Fresh ids were `malformed` after a pause of 15 s, for ever with one sequencer dead and one slow, and after a slow clock was corrected.

**Cause.** The leader held its stamps to what its peers had last said, however long ago.

**Fix.** A sequencer asks its peers for the time, and an answer counts for 2 s from the question, so one that waited in a queue does not count at all. [Stamps come from the reckonings](log-jump-freezes-time.md), which a slow clock does not hold back.

For up to those 2 s after a correction, the peers' old readings still outvoted the leader's own clock, so a right id could be called `expired`.
Now a leader whose clock is over 5 s from the majority's stamps a bundle only once a majority has answered a question that was asked after the bundle came. No step has to be noticed, so a clock that flaps holds nothing up.

**What remains.** While the leader's own clock is still wrong, it learns of the others' correction only from their next answers. To know sooner, it would have to ask them about every bundle, whatever the clocks.
For the same reason, the last answer of a peer that has died with a wrong clock makes a majority with a leader whose clock goes wrong within 2 s. In five of 240 simulated runs that moved a wrong clock from node to node, an id was so taken a minute early. In two of them it came at the venue's first start, and set its time.

**Test.** In [the sequencer's tests](../../crates/roles/sequencer/tests/sequencer.rs): `a_leader_that_wakes_first_from_a_pause_stamps_nothing_with_a_time_from_before_it` and `one_slow_clock_holds_nothing_back_when_another_sequencer_is_dead_or_restarts`,
and `a_bundle_just_after_a_correction_of_the_clocks_is_not_stamped_as_before_it` with the one after it. `known_issue_two_clocks_that_are_wrong_one_after_the_other_make_no_majority` shows what remains.

**Cost.** A leader that has heard from no majority for 2 s needs one round trip before it appends a bundle. One whose clock is outvoted needs that, and up to 20 ms more, for every bundle.
