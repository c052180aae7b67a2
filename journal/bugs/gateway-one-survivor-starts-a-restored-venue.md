# A surviving gateway's old report starts a restored venue

**Found by** an independent test of the log's fixes, by a model.

**How it showed.** The ledger was away, and all but one gateway was put back and restarted within a second. The survivor objected, but the other gateway gave out final numbers again.

**Cause.** The survivor reported ready for a moment more. That counted for 5 s, which is just how long a new gateway waits before it takes such a word.

**Fix.** Another node's word counts only if it comes after that wait. And the survivor's [receipt](../receipts-for-the-log.md) now keeps the log from starting at all.

**Test.** `a_gateway_that_was_ready_before_the_wait_ended_starts_no_other`.

**Cost.** Beside sequencers of an older release, and without the ledger, a gateway can take 0.5 s longer to start.
