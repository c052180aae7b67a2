# A late receipt stopped nothing if it reached only followers

**Found by** an independent test of the fix for late receipts, by a model.

**How it showed.** The disks and the store went back by 20 payments while a gateway was cut off. It returned, but for its link to the leader. The venue traded on, and a paid id was `not_found`.

**Cause.** [Only a leader acted](log-late-receipt-is-ignored.md) on a receipt, and nobody passed one on.

**Fix.** A follower reports a receipt to its leader if it differs at a committed entry, or if the leader has not reached it after a second. The leader holds it against its own log, so a follower that lags stops nothing.
Only where the leader has pruned the entry does it go by the follower's finding.

**Not chosen.** A new message would make a leader of 0.5.0 close the link. The report is a `Status`, which that only drops.

**Test.** `a_late_receipt_that_reaches_only_followers_stops_the_log_if_that_was_put_back`, in [sequencer.rs](../../crates/roles/sequencer/tests/sequencer.rs). It fails if the leader ignores the report.

**Cost.** None in an honest venue. A log that is still shorter than the receipt trades for one more second.
