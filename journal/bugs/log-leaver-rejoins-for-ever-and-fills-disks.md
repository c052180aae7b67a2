# A replica that is taken off the list rejoins for ever, and fills the disks

**Found by** an independent test of the replicated log, by a model.

**How it showed.** While two of five sequencers that had left still ran, the leader changed the roster up to 250 times a second. Each change begins a file, which came to 1 GB in 20 s.

**Cause.** Any replica outside the roster that kept up became a learner, listed or not. A learner that is not listed is put outside again.

**Fix.** Only a listed one becomes a learner. That costs nothing.

**Test.** `the_roster_comes_to_rest_while_those_that_have_left_still_run`. The loop never changed the number of voters, so waiting for that number did not show it.
