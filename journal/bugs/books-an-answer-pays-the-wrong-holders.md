# An operator's answer paid the wrong holders, or covered a coupon that nobody had paid

**Found by** a review of the earlier fix for late coupons, by a model, and at the same time by an independent test of the operator's tools, by another.

**How it showed.** A short issuer's agent declared a rate of 0, which lifted the suspension, and the bond was sold. The operator truly answered `--unpaid`, and the buyer got the seller's coupon.
And `--paid`, given with the next coupon's date, recorded both coupons as paid.
A payment whose holders had changed also took its issuer's cash from the next one, as cash was allotted before the holders were compared.
**Cause.** Any answer switched off the comparison of the holders, whatever the question had been. The question did not say how many coupons it covered.

**Fix.** The holders are always compared, at the close before each of the payment's dates, and again once the run has suspended the bond. If they differ nothing is declared, and `--json` lists what each is owed, for transfers.
A question about several dates ends in their number.
We did not have the command make the transfers itself. Each can fail alone, so it would need a memory for each holder, which `submit` already has.

**Test.** `a_payment_whose_holders_have_changed_leaves_its_issuers_cash_to_the_next` and `no_answer_sends_a_coupon_to_later_holders_or_covers_a_later_coupon` in [open_day.rs](../../crates/cli/tests/api/open_day.rs), and [the seeded year](../../crates/cli/tests/api/open_day/year.rs).

**Cost.** Each run lists the holders of every late payment, funded or not.

**What an independent test of the fix found,** by a model. The advice to transfer hid a `declare` by hand that had redeemed the bond, so both are now shown. And `owed` guessed the holders of a close to come, so it is now empty until then, and `--paid` is not taken. The test is `nothing_is_owed_by_transfers_until_the_last_close_has_come`.
