# Others' slow listings held up a broker's lookup of an instruction

**Found by** an independent test of [an earlier fix](exec-others-dry-runs-stop-a-brokers-reads.md), by a model. Beside ten brokers who listed instructions with a slow rule, a lookup took 0.9 s at the median. Before that fix it took 0.01 s.

**Cause.** All listings' dear calls queued for one thread, so a call of 0.2 ms waited behind ten of 0.1 s.

**Fix.** [The sideline](../../crates/roles/resolver/src/dry_run/sideline.rs) remembers for a minute which rules took over 20 ms, and passes their calls to a second thread. If only a trap was slow, it blames the reader, so nobody can send an honest rule there. Dry runs gain the same.

| option | verdict, by reasoning |
|---|---|
| Charge the calls to their brokers' shares. | Ten brokers would still fill 60% of the thread, and sixteen all of it. |
| Serve the least served broker first. | Each honest call would still wait for one slow call. |

**Test.** `a_call_does_not_queue_behind_those_of_a_rule_that_has_proved_slow`, in the same file.

**Cost.** Listings and dry runs may each use two cores, where they used one.

**What remains.** Each slow rule, and each reader with slow traps, holds up the others for one call a minute. Dear calls to a slow rule queue behind each other.
