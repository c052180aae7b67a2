# A node that inherited an ignored SIGCHLD never compiled a rule

**How it showed.** Started by `env --ignore-signal=CHLD`, the program started its compiler again and again, and interpreted every rule.

**Cause.** The kernel keeps no exit status for the children of such a process, so each wait failed.

**Fix.** The program gives that signal its default meaning as it starts.

**Test.** `a_rule_that_exhausts_the_compiler_is_interpreted`, in [compiler.rs](../../crates/cli/tests/compiler.rs), now starts it in that way.

**Cost.** None.
