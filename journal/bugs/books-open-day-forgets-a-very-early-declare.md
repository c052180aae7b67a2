# `open-day` declared again a coupon that was declared over half a period early

**Found by** a review of [the fix for early declares](books-open-day-forgets-an-early-declare.md), by a model.

**How it showed.** January's and February's coupons were both declared by hand before January's date. After `--paid` for January, February was declared unasked.

**Cause.** To settle a bond empties its list of declares, and the earlier fix recalled only those of the last half period.

**Fix.** The command reads the earlier lists, back to the last coupon that it declared with no other `declare` before it. It adds up the interest that all declares since then have paid, and deducts the coupons that were settled. If the surplus would pay the next coupon, it asks. This can only add questions.

**Test.** `coupons_that_were_declared_months_ahead_are_asked_about_and_the_next_is_not`.

**Cost.** A special payment of a coupon's size or more is asked about at two coupons, and not one. So can be a coupon that was paid late by hand before the command first dealt with its bond.
Each run reads the history and a stretch of the log as of its due bonds' last settlements. A bond that is always answered with `--paid` takes three more reads for each such answer.

**What we weighed, and what is left.** A coupon that the command declares with no new `declare` before it ends the count. So one that was declared two coupons ahead, both of them then answered with `--unpaid`, is still forgotten (script). To count on would ask about every coupon after a special payment, for ever.
A coupon that was paid by transfers uses up the surplus too. If that part of the history is lost, the command warns and goes on.
