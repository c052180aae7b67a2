# A small dry run got `too_large` if the resolver lost its core during a call that trapped

**Found by** one failure of `a_dry_run_gives_what_the_submission_then_does_and_changes_nothing` on busy cores. The test was then made to ask again, which hid the refusal.

**Cause.** A dry run ends once it has taken both 20 ms and 20,000,000 units of work, so that a pause alone cannot end it. But a failed call has no cost of its own, and its *work* was taken from the clock, up to its `cost_max`.
The test's eight transactions hold a call that traps at once and one that runs out of its 10,000,000. A pause of 10 ms in the first made the two pass the limit.

**Fix.** The interpreter, which finds every trap, says what the call had cost until then, and that is its work. No clock has a say in it. The time is now the thread's processor time too.
Processor time alone would have been a smaller change, but a virtual machine may count its own pause as that.

**Test.** `a_pause_during_a_call_that_traps_does_not_cut_a_dry_run_short`, in [the dry run's tests](../../crates/roles/resolver/src/dry_run/tests.rs), got through 3 of 6 transactions before. The test on processes asks only once again.

**Cost.** Two system calls for each call that a dry run makes.
