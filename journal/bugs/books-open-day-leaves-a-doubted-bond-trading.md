# `open-day` left a bond trading while its coupon was in doubt

**Found by** an independent test of the clients and commands, by a model.

**How it showed.** A plain `set_date` had passed a new bond's first coupon. The command opened the second's day and asked. After one trade, `--unpaid` could declare neither.

**Cause.** An overdue payment got a record date only with an answer, even if a further date fell due.

**Fix.** That further date is announced before the day opens, off the stream, as for any missed payment.

**Test.** `a_bond_with_a_missed_coupon_in_doubt_is_suspended_once_the_next_falls_due`.

**Cost.** Such a bond cannot be traded until the question is answered.
