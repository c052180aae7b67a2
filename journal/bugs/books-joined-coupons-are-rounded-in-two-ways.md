# Joined coupons were rounded in two ways

**Found by** an independent test of the books, by a model.

**How it showed.** Two coupons came to 6,875 by `declare`, and to 6,874 as `owed`.

**Cause.** `owed` rounded each one down.

**Fix.** It sums the exact fractions, and rounds once.

**Test.** `what_is_owed_of_joined_coupons_is_rounded_once_as_their_declare_would_be`.

**Cost.** None.
