# One flipped bit in the referee's compiled rule halted an honest venue

**Found by** an independent test of the core, by a model.

**How it showed.** A preloaded library flipped a bit of a rule's charge in the referee's machine code. The venue was halted for a batch that an audit found right.

**Cause.** The second pass reloaded the state, but ran the same code from the process's cache of rules.

**Fix.** Going back empties that cache, so the rules are made again from the checkpoint's and the chain's bytes.

**Test.** `the_second_pass_runs_no_machine_code_of_the_first`, in [second_pass.rs](../../crates/ledger/audit/tests/settlement/second_pass.rs). It failed before the fix.

**Cost.** A referee that goes back interprets each rule until it is compiled again.
