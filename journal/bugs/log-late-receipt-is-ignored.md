# Numbers are reused although a gateway has proved that the log is short

**Found by** an independent test of the log's fixes, by a model.

**How it showed.** The disks and the store went back by 20 payments. The gateway that had acknowledged them was paused, and woke 3 s before the first new payment. Another gateway gave that payment a used number.

**Cause.** A [receipt](../receipts-for-the-log.md) could only hold back a cold start. A running sequencer merely gave that gateway no new one.

**Fix.** Each sequencer keeps a receipt until its log is found to hold it. A leader holds all that was ever committed, so one that lacks a receipt's entry, or has another hash there, appends no more bundles.
It may only have been deposed, so it says so only after a second. Gateways then refuse requests with its reason, though its followers still name it.

**What we ruled out,** by reasoning. A follower cannot judge, since it may only lag. A leader that exits would rejoin under a supervisor, and could be elected again.

**Test.** `a_receipt_that_comes_after_the_start_stops_a_log_that_was_put_back`, for a log that is still shorter and one that has grown longer.

**Cost.** Such a gateway stops the venue however late it returns. So would a receipt from a drill that has the same keys and generation.

**What remains.** Numbers that were given out before the gateway was heard are already reused. A gateway that reaches the leader only through a follower gives `outcome_unknown`, and not the reason.
