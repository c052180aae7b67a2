# Calls that a resolver abandoned while looking ahead stopped it for up to a minute

**Found by** an independent test of execution, by a model. The rule does its slow work first, and then reads a balance that is not yet known. Another broker's payment waited from 9 s to over a minute.

**Cause.** An abandoned call has the cost 0. A step's budget was counted in cost, so one step ran hundreds of slow calls, and the resolver could not object meanwhile. A call's debt was capped by its cost too.

**Fix.** A call uses up a step's budget by its cost or by the time that it took, whichever is more. An abandoned call's debt is capped by its `cost_max`. We did not give it the fuel that it had spent, which native code does not tell, and which would again stand in for time.

Each call is now [timed by the processor clock of its own thread](../../crates/core/rule-engine/src/timing.rs). Before, all were scaled by the node's thread, which sleeps while it waits for a worker's slow call. We found that by reading, and did not see it cause a stall.

**Test.** `an_abandoned_call_counts_for_what_it_took`, in [timed_runner.rs](../../crates/core/engine/src/timed_runner.rs). `time_in_which_the_thread_did_not_run_is_nobodys_debt` has moved there, and now uses the real clock. The payment waited 1.0 s in one run, on four shared cores.

**Cost.** One system call for each half millisecond in which a thread runs rules.
