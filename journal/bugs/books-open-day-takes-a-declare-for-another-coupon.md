# `open-day` took one coupon's `declare` for another's, and dropped an unpaid coupon

**Found by** an independent test of the fixes of the books, by a model.

**How it showed.** January's coupon was declared by hand on the venue's first date, or on one that was opened at level 1. A plain `set_date` passed February's, which was never listed. Likewise a `declare` on February's eve hid an unpaid January.

**Cause.** Regular coupons have one rate, and a `declare` was given to whichever open date it fitted first. Dates that the command never lists were not candidates.

**Fix.** A `declare` that is nearer to the last payment than to the next is never early. A later one that fits both covers the next only if another `declare` has paid the last, and no older date fits. Otherwise it covers nothing, and the dates stay listed.

**Test.** `the_declare_of_a_coupon_that_was_never_listed_does_not_pay_the_next` and `a_declare_that_may_be_late_for_one_coupon_or_early_for_the_next_leaves_both_listed`.

**Cost.** It asks once about coupons that were always declared early, or over half a period late.

**What we weighed, and what is left.** Matching before the unlisted dates are dropped would mend only the first case. A `declare` over half a period early, while the last coupon is unpaid, is still taken for that one's, and the next is listed in its place.
