# Calls that depended on each other had an ordinary rule interpreted for good

**How it showed.** Under `keelhaul attack chain --attackers 5`, calls that had taken 0.1 ms began to take 4.5 ms. One request of 2,000 then stopped the venue for ten seconds, and honest calls were refused.

**Cause.** A [watchdog](../../crates/core/rule-engine/src/watchdog.rs) hands a rule back to the interpreter if its native code takes longer than its calls' costs allow. Speculation abandons a call that reads a balance which is not yet known,
and such a call has a cost of 0, whatever it did before that read. So 6 ms of them in a row were enough, and the rule stayed interpreted in that thread until its node restarted. An honest broker's chain of calls could do it too.

**Fix.** An abandoned call may take as long as its `cost_max` allows, like one that traps. Native code that outruns that is still stopped.

**Test.** `a_rule_stays_native_code_however_many_of_its_calls_are_abandoned`, in [limits.rs](../../crates/core/rule-engine/tests/rules/limits.rs). `so_it_does_in_a_call_that_would_be_abandoned` has the rule that is still stopped.

**Cost.** Native code that outruns its cost but not its `cost_max` is noticed only in a call that ends.
