# One request of trapping calls suspended an honest rule for everybody

**Found by** an independent test of the core, by a model. A rule of about 1 ms a call divided by a holding of zero at its end. Thirty such transfers had every broker's calls to it refused for ten minutes.

**Cause.** Native code cannot say why it trapped, so the interpreter makes the call again, which took 50 ms. A call of over 20 ms counts against its rule, and that time was included.

**Fix.** The runner says how long it took to explain traps. That still counts against the broker, whose request is struck, but not against the rule.
We did not simply count a trapping call at a twentieth, since a rule that is truly slow could then escape by trapping at its end.

**Test.** `timed_runner::tests::a_rule_is_not_blamed_for_the_time_that_it_takes_to_explain_a_trap`.

**Cost.** Two readings of the clock for each trap.
