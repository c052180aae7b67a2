# `open-day --confirm` activated level 3 by itself

**Found by** an independent test of the books, by a model.

**How it showed.** It did so for good, even for a payment that was only in doubt, and so stopped every older auditor.

**Cause.** It judged by the bond's supply, over all listed payments.

**Fix.** Raising the level is the operator's step, as it is for level 2: the command cannot know whether outside auditors are upgraded. At level 2 it checks the rounded rate against the real holders, again once the bond is suspended. Only if one would be overpaid is the payment held, as `needs_level_3`.

**Test.** `a_large_bond_needs_no_level_3_if_the_rounded_rate_pays_its_holders_exactly`. `a_rate_that_is_no_finite_decimal_pays_large_and_round_holdings_exactly` now expects the hold, and activates the level itself.

**Cost.** Two lists of holders for each such bond at level 2. A held bond stays suspended until the operator acts.
