# A restored venue reuses numbers that a running gateway remembers

**Found by** an independent test of the log's fixes, by a model.

**How it showed.** The disks and the store went back by 20 payments that were not on the base ledger yet. The gateway that had acknowledged them ran on, and another gave their numbers out again.

**Cause.** A cold start asked archives, resolvers and executors, but no gateway.

**Fix.** Gateways show [receipts](../receipts-for-the-log.md).

**Test.** `a_gateways_receipt_stops_a_log_that_was_put_back_but_a_forged_one_stops_nothing`. We also loosened `gateways_and_posters_that_run_through_a_restore_acknowledge_nothing_after_it` to take any advice to recover. An independent test objected, and it again asks for the gateway's own finding.

**What we had wrong.** With the log held back, a gateway never saw it end, and went on saying that the archives might only lag. The simulation caught that.

**Cost.** A cold start waits up to 500 ms for a gateway that is down.
