# The guide's recipe recorded two coupons as paid, and paid nobody

**Found by** an independent test of the fixes to `open-day`, by a model.

**How it showed.** On a coupon's eve the preview gave an empty `owed` for a late payment. The recipe submitted an empty file, and a repeated `--paid` dropped both coupons.

**Cause.** A list that was withheld looked like an empty one, and had the same question as the full one.

**Fix.** There is no `owed` until the holders are known. Until then the question covers no dates, so no answer to it ever counts.

**Test.** `nothing_is_owed_by_transfers_until_the_last_close_has_come` in [open_day.rs](../../crates/cli/tests/api/open_day.rs).

**Cost.** None.
