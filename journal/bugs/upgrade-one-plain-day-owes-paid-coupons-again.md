# After an upgrade, one plain `set_date` made paid coupons due again

**Found by** an independent test of the fixes to `open-day`, by a model.

**How it showed.** A venue of 2b2a973a had passed one coupon by a plain `set_date`, and declared it by hand. `--unpaid` then paid 2,500 for 1,500, and a repaid bond was `owed` again.

**Cause.** Every payment from the first such date was joined in one question, whatever the older command had declared since.

**Fix.** The search starts at the bond's last `declare` on the older command's stream.

**Test.** `a_plain_set_date_does_not_reopen_what_the_former_stream_paid_later` in [open_day.rs](../../crates/cli/tests/api/open_day.rs).

**Cost.** One read of the log, and at most 16, for each bond that has declares and is new to the command. A coupon that nobody paid, before one that the older command declared, is not listed.
