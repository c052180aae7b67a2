# Looking ahead stopped at the end of each batch

**Found by** the benchmarks of 0.6, run by a model: `storm` was [an eighth slower](../the-figures-of-0.6.md) than at 998d44d5 in every pair. The profiles of both were alike, and the cause came from reading.

**Cause.** Waiting transactions had moved from large pages into the batches that they were decoded in, and a step saw only the first batch. Under costly rules a batch has at most 256.
So every few rounds of running rules side by side, one was cut short. That also made the next one short, as a round tries only twice what the last one finished.

**Fix.** While the engine looks ahead, the queue [gathers](../../crates/core/engine/src/waiting.rs) at least 256 transactions at its front.

| 3,000 transactions of `storm`, on eight simulated workers | rounds |
|---|--:|
| in one piece | 110 |
| in batches of 240; of 130 | 131; 143 |
| in batches of 130, gathered | 110 |

**Test.** `looking_ahead_takes_no_more_rounds_for_transactions_that_came_in_small_batches`, in [the engine's tests](../../crates/core/engine/tests/engine/differential.rs). It drives the engine as the pipeline does, and not the pipeline itself.

**Cost.** Each transaction is copied about twice, only while rules take tens of microseconds each. The capacity has not been timed again on a quiet machine.
