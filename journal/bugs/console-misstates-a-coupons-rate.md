# The console misstated a coupon's rate

**Found by** an independent test of the clients, by a model.

**How it showed.** A `declare` with `rate` 1 and `per` 300 was shown as 1e-10 for each 100 units.

**Cause.** Level 3 added `per`, and the console still divided by its default.

**Fix.** It divides by `per`.

**Test.** `a_coupons_rate_is_shown_by_its_own_denominator`, in [console_wording.rs](../../crates/cli/tests/newcomer/console_wording.rs). Only the finder's script was seen to fail before the fix.

**Cost.** None.
