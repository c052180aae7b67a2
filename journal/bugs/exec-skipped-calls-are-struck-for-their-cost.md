# Calls whose loops were skipped were struck for time that they never took

**Found by** an independent test of admission on real processes, by a model. Brokers that had called a cheap rule sent 12,000 calls to a costly one, which [skipping](../skipping-loops.md) answers in 0.1 s. If the executors paused for 0.3 s just then, 2 to 6 of 9 were struck, and throttled for 100 s.

**Cause.** Debts turned cost into seconds, also the cost that was skipped. Only the time that had passed bounded that, and a pause supplied it. The result was then multiplied by the calls that waited.

**Fix.** Cost counts for no more than the work that was seen: the times that executors report, and the cost that the resolver did not skip. A debt is foreseen only from 10 ms of such work.

**A wrong guess:** that bounding the debt was enough. One broker in nine was still struck in each of two runs, before the pause had ended. Presumably the resolver ran the first call itself, which missed, and foresaw 12,000 like it.

**Partly open.** With the fix, 1 of 36 brokers was struck in four runs, against 5 of 18 in two runs without it. With [another change](../../experiments/unskipped-time/README.md) beside it, 0 of 27 were. We did not find that one's cause. A few real misses can still be foreseen for all calls that wait. [The script](../../tests/known-bugs/exec-skipped-calls-are-struck-in-a-pause.py) stays, and mostly passes.

**Test.** `the_cost_of_calls_on_executors_is_no_debt_after_a_pause_unless_they_took_time`, in [the debts](../../crates/roles/resolver/src/strikes/debts.rs). Only the runs on real processes show the need for the 10 ms.

**Cost.** Executors report no transaction of under 50 µs, so such calls now run up no debt there. Nor do any on simulated executors, which have no clock. Of nine brokers whose calls were really costly, at least three were struck within 0.13 s, against at least seven before. The others were refused as too large, and we did not look for strikes behind that. That is one run of each.
