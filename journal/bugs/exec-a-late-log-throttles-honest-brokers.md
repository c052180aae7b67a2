# While the log was late, an honest broker was throttled for a quick rule's traps

**Found by** an independent test of [an earlier fix](exec-overruns-have-no-joint-bound.md), by a model. With 50 ms of delay at the executors, a broker with 110 traps of 3 ms a second was throttled for 100 s, and over half of its requests got `overloaded`.
With no fault at all, a broker was throttled for one file in which one line in fifty trapped.

**Cause.** The venue's budget charged a trap whenever the log was over 40 ms late, whatever had made it late. A slow link does that, and so does any large file. It also charged an executor's time in full, though they share the work.

**Fix.** We undid 71cbb375. Each broker again has its own bucket, for traps of over 20 ms.

| option | verdict, by reasoning |
|---|---|
| Divide the executors' times by their number. | It only moves the rate at which an honest broker is throttled. |
| Count mildly slow calls in the budget, but no traps. | A late log would still be blamed on any rule that is slow for its cost, as honest ones are on busy cores. And an attacker evades it with calls of under 1 ms. |
| Charge only the time for which other brokers waited behind the calls. | That is the measure that is needed. The resolver would have to tell a wait for a call from a wait for a link, which takes a new design. |

**Test.** `a_quick_rules_short_traps_throttle_nobody_though_the_log_is_late`, in [the strikes' tests](../../crates/roles/resolver/src/strikes/tests.rs). Its traps take 10 ms. With 3 ms it passed before the fix too, at the rate at which that venue takes requests.

**Cost.** The two bugs that the budget had fixed are [open again](../../docs/known-issues.md#mildly-slow-calls-hold-up-the-log-without-end). They delay others by about 140 ms, which is less harm than refusing an honest broker for 100 s.
