# After a resolver's pause, one broker's listings failed for many times as long

**Found by** an independent test of [an earlier fix](exec-one-trap-puts-a-brokers-lookups-behind-slow-rules.md), by a model. After a lone resolver was paused for 5 s, one of six readers got only `unavailable` for over 22 s.

**Cause.** The sideline charged a reader all the time that had passed during its latest call. Its next one was then due only when every other reader had had as much.

**Fix.** A call is charged at most 20 ms more than its processor time, and at most 240 ms, since a virtual machine may count a pause as processor time.
Processor time alone would leave out the wait for answers to a call's questions, and some kernels count it in steps of 10 ms.

**Test.** `a_pause_during_a_call_counts_little_against_its_reader`, in [sideline.rs](../../crates/roles/resolver/src/dry_run/sideline.rs).

**Cost.** None that we know of.
