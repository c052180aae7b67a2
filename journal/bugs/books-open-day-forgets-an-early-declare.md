# After a true `--paid` for one coupon, `open-day` paid the next a second time

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Both had been declared by hand on their eves. The answer for January came on February's eve, and February was then declared unasked.

**Cause.** To settle a bond empties its history's list of declares, whichever coupon those were for.

**Fix.** If a bond was last settled in the half period before its next payment, the command reads the list as it stood just before. A `declare` of that half period which fits the payment puts it in doubt, under a new question.

**Test.** `an_answer_for_one_coupon_does_not_forget_the_early_declare_of_the_next`.

**Cost.** A coupon that was declared by hand over half a period late is asked about twice.

**What we weighed, and what is left.** To ask again about every forgotten `declare` would put in doubt each coupon that follows one paid by hand. So one that is over half a period early, and older than the last answer, was still forgotten, until [a later fix](books-open-day-forgets-a-very-early-declare.md).
