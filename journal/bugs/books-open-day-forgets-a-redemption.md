# `open-day` forgot a redemption after the agent had declared something else

**Found by** an independent test of the books, by a model, on 2b2a973a.

**How it showed.** An issuer was short at maturity, and its broker declared a rate of 0. Later runs listed nothing and exited with 0, and the principal was never paid.

**Cause.** The command's only memory of a debt was the record date, which anybody's `declare` replaces.

**Fix.** Release 0.5.0 had replaced that memory before this report was read: [the history](../opening-a-day.md) says what the command's own stream has settled, which no agent can change. Anybody else's `declare` puts the payment in doubt until the operator answers. The reproduction passes there unchanged.

**Test.** `a_coupon_declared_by_hand_at_any_step_with_any_next_date_stays_in_doubt_until_the_operator_answers`, in [open_day.rs](../../crates/cli/tests/api/open_day.rs). It has a coupon, and [the seeded year](../../crates/cli/tests/api/open_day/year.rs) has redemptions too.
