# A failover lifted the stop by a late receipt

**Found by** an independent test of the fix for late receipts, by a model.

**How it showed.** A gateway's receipt had stopped a venue on restored disks. The gateway restarted, the leader died, and the next leader traded on the fork.

**Cause.** A further receipt replaced the known one unless the sequencer had found a contradiction, and only a leader records that. So the followers dropped the proof.

**Fix.** Only a match with the log ends a gateway's first receipt. The furthest is kept beside it. To keep the first alone would miss a proof that comes while a follower lags.

**Test.** `a_receipt_that_comes_after_the_start_stops_a_log_that_was_put_back`, in [sequencer.rs](../../crates/roles/sequencer/tests/sequencer.rs). It failed before the fix.

**Cost.** None. The proof is still in memory only, so it ends once that gateway and all sequencers have restarted.
