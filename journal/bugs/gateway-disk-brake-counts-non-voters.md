# The disk brake counts sequencers that do not vote

**Found by** a model that read the log's fixes in an independent test. It was not run on real processes.

**How it showed.** With two of three voters nearly full and two newcomers running, the brake did not engage.

**Cause.** It compared all running sequencers with the number of voters. It also read that number by a call that panics if the leader's report lacks it, as 0.4's does.

**Fix.** A replica reports `log_is_non_voter`, and the brake leaves those out. Either gauge may be missing.

**Test.** `room_on_sequencers_that_do_not_vote_yet_does_not_release_the_brake`.

**Cost.** One more metric.
