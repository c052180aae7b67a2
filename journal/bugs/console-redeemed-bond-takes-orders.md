# A redeemed bond "took orders"

**Found by** an independent test of the console, by a model.

**How it showed.** Its page said so, while an order failed with `matured`.

**Cause.** The page went by `forward` alone.

**Fix.** It compares the maturity with the business date, which it takes from the key's latest entry.

**Test.** `a_brokers_coupon_shows_all_its_legs_and_nothing_withheld_and_a_matured_bond_takes_no_orders`.

**Cost.** None.
