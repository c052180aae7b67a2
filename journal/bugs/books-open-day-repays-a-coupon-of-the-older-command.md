# `open-day` declared again a coupon that 0.5.0's command had paid

**Found by** an independent test of the fixes to the clients and commands, by a model.

**How it showed.** This release opened January, and 0.5.0 February. In March, February's coupon was declared again, unasked.

**Cause.** [An earlier fix](upgrade-open-day-invites-paying-twice.md) left all of 0.5.0's declares out of a bond's history, but only those from before this release's first run were counted as paid.

**Fix.** Only those are left out. A later one raises a question, like anybody's.

**Test.** `a_coupon_that_the_former_stream_paid_after_the_first_run_is_asked_about`.

**Cost.** One question for each such bond, if an operator goes back and forth between the releases.
