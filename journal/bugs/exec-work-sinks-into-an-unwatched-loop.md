# A rule's native code could take far longer than its cost allows, unwatched

**Who found it.** A model, while reading the machine code of the market's rules for speed. It was shown with the rule engine alone, and not in a venue.

**How it showed.** A rule does 3,000 instructions of arithmetic once, and then uses the result in a short loop that has a way out. A call that cost 1,510,617 took 231 ms, which is 153 ns a unit against a bound of 12. The rule stayed native code.
The time grows with the arithmetic, for which a module has ten times that room.

**Cause.** Cranelift places a computation where its result is first needed, and then hoists it out of loops. But it stops hoisting once it has met a block that leaves the loop. Our proof that a rule pays for all its work allowed for hoisting, and not for this sinking, so the code had no checks by which the watchdog could stop it.

**Fix.** [A round of a loop must now also pay for the arithmetic before the loop](../../crates/core/rule-engine/src/unpaid.rs), and that arithmetic counts towards a small module's size. Otherwise the code is watched. The same call is stopped once it has overrun, and the rule is interpreted from then on.

**Test.** `a_rule_whose_work_sinks_into_a_loop_goes_back_to_the_interpreter`, in [limits.rs](../../crates/core/rule-engine/tests/rules/limits.rs), which fails without the fix.

**Cost.** A rule with much arithmetic before a very short loop is now watched, which costs it up to a quarter. Of the eight rules in `rules/`, only curve is watched, as it was before.
