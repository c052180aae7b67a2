# An agent's own event wiped out a coupon

**Found by** an independent test of the books, by a model, on 2b2a973a.

**How it showed.** An agent declared between the two requests of `open-day`. The holder got 1,000, and never its coupon of 500,000.

**Cause.** The command's only memory of a debt was the record date, which anybody's `declare` replaces.

**Fix.** Release 0.5.0 had replaced that memory before this report was read: [the history](../opening-a-day.md) says what the command's own stream has settled, which no agent can change. Anybody else's `declare` puts the payment in doubt until the operator answers. The reproduction passes there unchanged.

**Test.** `a_coupon_declared_by_hand_at_any_step_with_any_next_date_stays_in_doubt_until_the_operator_answers`, in [open_day.rs](../../crates/cli/tests/api/open_day.rs).
