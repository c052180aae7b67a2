# `open-day` paid again a coupon that had been declared by hand before its date

**Found by** an independent test of the known issues, by a model, on 2b2a973a.

**How it showed.** The holders got the coupon twice, and the command exited with 0.

**Cause.** The command's only memory of a debt was the record date, which anybody's `declare` replaces.

**Fix.** Release 0.5.0 had replaced that memory before this report was read: [the history](../opening-a-day.md) says what the command's own stream has settled, which no agent can change. Anybody else's `declare` puts the payment in doubt until the operator answers. The reproduction passes there unchanged.

**Test.** `no_coupon_is_repeated_after_the_date_failed_to_move_nor_after_a_declare_by_hand_on_the_eve`, in [open_day.rs](../../crates/cli/tests/api/open_day.rs).
