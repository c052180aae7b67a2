# A late coupon was paid to an account that held none of the bond at the close

**Found by** an independent test of the books, by a model.

**How it showed.** A further issue was struck on a coupon's eve, with the clerks down. `open-day` said `still_paying`. The clerks came back and filled the orders, and the next run paid the new holder too: 1,000,000 in place of 500,000.

**Cause.** `declare` entitles the holders of its own moment. The command trusted the suspension to keep them as they were, but `fill_orders`, a call's `pay_holders`, `issue` and `retire` all ignore it.

**Fix.** Before a late `declare`, the command compares the holders with those of the close before the payment's date. If they differ, the payment is `in_doubt` on every run until the operator answers.
A run that moves the date reads the bonds again afterwards, and leaves to the next run any whose cycle was struck or whose supply changed meanwhile. Nothing can be struck once the bond is suspended.

**Options that lost.** Waiting for the fill before the date moves would let one agent hold up the whole venue's day. Comparing only the supply misses a `retire` with an equal `issue`.
Making `fill_orders` respect the suspension would change results that old chains hold, and would deadlock with `declare`, which waits for the cycle.

**What is left.** The right holders are not paid by the command: the operator pays them by transfers. `--unpaid` still paid the present holders, until [a later fix](books-an-answer-pays-the-wrong-holders.md).

**Tests.** In [open_day.rs](../../crates/cli/tests/api/open_day.rs): `a_late_coupon_is_not_declared_to_other_holders_than_those_of_the_close` and `a_bond_whose_supply_changes_while_the_day_opens_is_left_to_the_next_run`.

**Cost.** One more listing of the assets in each run, and two listings of the holders for each late payment that can be funded.
