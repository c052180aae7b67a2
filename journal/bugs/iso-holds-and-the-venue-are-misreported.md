# `iso20022` missed an earlier hold, and blamed the other side for the venue's acts

**Found by** an independent test of `iso20022`, by a model.

**How it showed.** If the other side had instructed first, with a hold, the sender was told only "matched". The venue's `cancel` or `set_hold` was reported as the other side's.

**Cause.** Nothing is kept of an instruction until our own half comes, and the follower knew only two parties.

**Fix.** An `instruct` that matches looks the hold up in the instruction's history. Remembering the other half from the log would be cheaper, but misses one from before the command's first run. The venue has its own codes, `PRSY` and `CANS`, and two holds are `BOTH`. A first fix searched back into an earlier use of the id, and advised a hold that was gone, as a second independent test found. Only the last change counts now.

**Test.** `a_hold_is_advised_whichever_side_came_first_and_the_venue_is_not_taken_for_the_other_side`.

**Cost.** One call for each instruction that matches as it is accepted.
