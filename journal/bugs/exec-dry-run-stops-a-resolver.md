# A dry run of a slow rule stopped every broker's payments for over 200 ms

**Found by** an independent reading of the docs and the journal, by a model. The docs said "milliseconds". On processes, one broker's dry runs of the slowest rule held another's payments for 206 and 222 ms within 8 s.

**Cause.** A dry run is made in short passes on the thread that executes, but a call cannot be interrupted. Nothing strikes a dry run, so only the broker's share of the time for reads limits how often that happens.

**Fix.** A call is first tried with a `cost_max` of 1,000,000. If that is too little, it is begun again on [a thread of its own](../../crates/roles/resolver/src/dry_run/sideline.rs), whose questions the resolver answers during later passes.
Its verdict is used only if all those answers still hold, as for any call of an earlier pass. A dry run of one movement used to be answered in one go, and now takes passes too.

We also considered an interpreter with a deadline, which would stop the resolver for tens of milliseconds with an honest dear rule. Doubling the `cost_max` while calls stay quick bounds nothing, as a rule can be slow in its second half.

**Test.** `passes_do_not_wait_for_a_dear_call_and_its_verdict_is_that_of_the_last_ones_state`, in [the dry run's tests](../../crates/roles/resolver/src/dry_run/tests.rs). In the same run on processes, the longest wait is now 18 ms. Both are single runs.

**Cost.** Dry runs may use one more core, and their dear calls wait for each other. A dear call that reads a balance which keeps changing gets `too_large` if it takes over 32 ms, or has used up the dry run's work in earlier tries.

**What remains.** A listing of instructions tries each one's rule in place. On the other thread, a slow rule that reads a busy balance might never give a verdict that holds, and then nobody could list what follows that instruction.
