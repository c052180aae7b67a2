# A redemption that was paid by transfers left the bond with its holders

**Found by** an independent test of the operator's tools, by a model, which tried to break [the fix for late coupons](books-coupon-goes-to-later-holders.md).

**How it showed.** After transfers and `--paid`, a holder had both the cash and the bonds, and could transfer them. The amount shown was that of the present holders.

**Cause.** `--paid` only removed the record date.

**Fix.** For a redemption it declares an event of no cash that retires every holding. The amount of a payment whose holders have changed is the sum of what those of the close are owed.
Our first thought was to have the guide say `retire`, which an operator could forget.

**Test.** `a_redemption_that_was_paid_by_transfers_still_retires_the_bond`, in [open_day.rs](../../crates/cli/tests/api/open_day.rs).

**Cost.** That answer is recorded only once any earlier event of the bond has ended.
