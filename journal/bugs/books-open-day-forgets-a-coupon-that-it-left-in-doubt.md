# `open-day` dropped a coupon that it had left in doubt

**Found by** an independent test of the clients and commands, by a model.

**How it showed.** A bond was issued after a plain `set_date` had passed January's date. The command opened February's day and asked. After an agent's `declare` of nothing, no run listed February's coupon.

**Cause.** The first missed date had to be both passed by a plain `set_date` and have holders. January had none, and the command itself had passed February, with no record of the bond.

**Fix.** The first missed date is the first with holders, from the first that a plain `set_date` passed.

**Test.** `a_coupon_that_was_left_in_doubt_stays_listed_though_nobody_held_the_bond_at_the_missed_date`.

**Cost.** Until the command first deals with a bond, it reads the holders at each of its dates between such a `set_date` and its issue.
