# A `set_date` on a stream named `open-day` hid a coupon

**Found by** an independent test of the fixes to `open-day`, by a model.

**How it showed.** After `submit day.jsonl --stream open-day`, a bond's first coupon was never listed.

**Cause.** 2b2a973a's command used that name, so any day that was opened on it counted as paid.

**Fix.** The name of a `set_date`'s stream no longer shows that. Only the venue's `declare` of that very bond on that stream does.

**Test.** `a_set_date_on_the_former_stream_hides_no_coupon` in [open_day.rs](../../crates/cli/tests/api/open_day.rs).

**Cost.** If 2b2a973a opened the day of a bond's latest payment, but that was declared by hand, the command asks about it once.
