# Two generations acknowledged after the ledgers had gone on from an older copy

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The ledgers [went on from a survivor](../../docs/operators/starting.md#when-most-ledgers-disks-are-lost) that was 100 s behind. After a `recover --take-over` had ended, the old venue, which had lost its store, gave out number 7. The new one then gave out 6.

**Cause.** A sequencer kept the head with the highest revision that it had ever seen. It took each answer for a new lease, and judged it by that old head.

**Fix.** Each question notes the revision that was known when it was asked. Reads are linearizable, so a lower one in the answer shows a loss, and is never mere lateness. The sequencer then forgets the head, the notes and its open questions, and reads the ledger afresh.

**Not chosen.** To take every answer's head would let a late answer hide a succession. To replace the head alone would skip the notes that reuse the lost ones' numbers.

**Tests.** `a_succession_is_seen_on_a_ledger_that_has_lost_its_end` and `an_answer_that_is_only_late_does_not_take_a_succession_back`, in [ledger_check.rs](../../crates/server/recovery/src/lease/ledger_check.rs).

**Cost.** None.

**What remains.** A sequencer that hears nothing until the ledger has made up its revisions sees no loss. It follows the new heads, but skips a new key or a correction whose note has a lost one's number. So the guide now has the sequencers restarted too.
