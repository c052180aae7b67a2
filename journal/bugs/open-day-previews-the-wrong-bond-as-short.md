# `open-day` showed one bond as unfunded, and left another unpaid

**Found by** an independent test of a back office's weeks, by a model.

**How it showed.** An issuer owed two coupons of one bond and a later one of another, and had the cash for two. The preview had the first bond's as ready. `--confirm` paid the other bond, and left the first suspended.

**Cause.** The plan gives out the cash by date. But a bond pays one event at a time, so every bond's first payment was sent before any second.

**Fix.** A payment that the plan left unfunded is not sent while an older, funded one of the same issuer and cash waits for its bond. To preview in the order of sending would not do, as that depends on how fast the clerks pay each bond.

**Test.** `a_short_issuers_cash_goes_to_the_payments_that_were_shown_as_ready`, in [the tests of `open-day`](../../crates/cli/tests/api/open_day.rs).

**Cost.** Only a short issuer's payments wait.
