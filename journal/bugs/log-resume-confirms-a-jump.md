# To resume a log without a replica also confirmed a jump of the clocks

**How it showed.** Two sequencers restarted without the third, while their clocks were a month ahead. `resume --confirm`, which such a start needs, moved the log's time a month on. That ends keys for good.

**Cause.** One confirmation served for both decisions.

**Fix.** A run that resumes a log leaves the clocks alone, and says so.

**Test.** In [the tests of wrong clocks](../../crates/cli/tests/operations/clocks.rs): `to_resume_without_a_sequencer_does_not_confirm_a_jump_of_the_clocks`.

**Cost.** After a stop of over 7 days from which a replica does not return, `resume --confirm` must be run twice.
