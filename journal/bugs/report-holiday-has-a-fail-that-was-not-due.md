# A holiday's report had a fail that was not due

**Found by** an independent test of a back office's weeks, by a model.

**How it showed.** An instruction was dated on a day that the venue skipped. That day's `fails.csv` listed it, with the reason `date`.

**Cause.** A holiday has the close of the business day before, but the settlement date was compared with the date that was asked for.

**Fix.** `report` finds the first date that has the same close, and compares with that. To drop the rows whose reason is `date` would have missed an unmatched one, whose reason is `match`.

**Test.** `a_holiday_has_only_the_fails_that_were_due_at_the_close_before_it`, in [the tests of reports](../../crates/cli/tests/api/closes/reports.rs).

**Cost.** One more small read for a business day, and a few for a holiday.
