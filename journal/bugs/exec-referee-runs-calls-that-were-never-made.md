# A few small requests put the referee minutes behind

**Found by** an independent test of execution, by a model. A rule was slow only while an account held cash, and each request took the cash away before its calls. After 30 such requests, a challenge had no verdict in 60 s.

**Cause.** The referee and the audit run a window's rules ahead, on the state from before it. Each worker could spend 1,024,000,000 of cost on every window, which is up to 12 s, however many of its traces proved useless.

**Fix.** Each broker has [a credit of processor time](../../crates/core/engine/src/speculator.rs). Calls that are run ahead use it up, and a trace that holds earns four times what it took. A broker without credit gets 4 ms for each window, so it is tried again.
The credit is checked before each call, and not for each group. One credit for all would have let a broker switch speculation off for the honest ones, whose rules may need several cores.

**Test.** `calls_that_are_slow_only_ahead_of_their_turn_soon_stop_being_run_ahead_and_other_brokers_calls_do_not`, in [speculator.rs](../../crates/core/engine/tests/engine/speculator.rs). With the old budget it wastes 12,984 calls, and now under 100. On processes the challenge is decided at once.

**Cost.** A broker's calls run one at a time if under a quarter of their time is of use, and a large broker's credit takes a few windows to grow. The referee reads the clock twice for each call that it runs ahead.
