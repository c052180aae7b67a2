# One valid rule exhausted the memory of every resolver and executor

**How it showed.** A rule of 45 KB was installed, and put on no asset. Every resolver and executor grew by gigabytes, and did so again after each restart. So did `replay`, once the rule was called.

**Cause.** The *weight* that decides whether a module is compiled grows in proportion to the module, and the compiler's work does not: it copied a row of 30,000 instructions into each of 2,000 branches.
The compiler ran inside the node.

**Fix.** A better weight would mend only this shape. So [each rule is compiled in a child process](../../crates/core/rule-engine/src/isolation.rs), which has 256 MiB and 10 s of a core.
If that ends badly, or its code is far larger than the module, the rule is interpreted, with the same results, and the log says so. If the child cannot be started, that is tried again.

**Test.** `a_rule_that_exhausts_the_compiler_is_interpreted`, in [compiler.rs](../../crates/cli/tests/compiler.rs), beside tests that the child stays small and that honest rules fit.

**Cost.** A compilation takes a few milliseconds longer, and a machine needs up to 256 MiB more for each node that runs rules. The program must be able to start itself, through `/proc/self/exe`.
