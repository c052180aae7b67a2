# A hidden payment whose id was ahead of the clocks was applied again after a quick recovery

**How it showed.** [A thief](log-thief-publishes-without-memos.md) published a payment without its memo, and its id was 9.9 s ahead. The venue was lost and recovered within 4 s. The resend was applied again, though all the venue's clocks were right.

**Cause.** The span of a gap ended when `recover` ran, or at the new log's first stamp. An id may be 10 s ahead, so it could be later than both.

**Fix.** A recovery that has taken a gap from the base ledger waits 10 s before it reads its clock. It has read the gap by then, so this holds however long the old venue ran on. It has not yet made its generation count, so one that is interrupted waits again.
A wider span would not do, as it would hold the fresh ids of the new venue's first seconds.

**Test.** In the simulation: `a_hidden_payment_whose_id_was_ahead_is_not_taken_again_after_a_recovery_at_once`. [On real processes](../../crates/cli/tests/operations/recovery/clocks.rs): `a_recovery_at_once_after_a_gap_doubts_an_id_that_led_by_all_that_is_allowed_and_no_fresh_one`.

**Cost.** `recover --confirm` takes 10 s longer after a gap from the base ledger, and the ids of those seconds are in the span. Rehearsals and other recoveries do not wait.

[The annex](../the-annex.md) has since replaced this mechanism and its tests.
