# `open-day` did not list a missed payment behind 16 later declares

**Found by** a review of [the earlier fix](upgrade-open-day-misjudges-earlier-coupons.md), by a model.

**How it showed.** A plain `set_date` had passed one coupon, and 18 later ones were declared before the upgrade. The command listed nothing, and exited with 0.

**Cause.** The history gives a bond's last 16 declares, and the command took all dates before a full list for paid.

**Fix.** It asks again as of the transaction before the list's first, until it has them all. That deleted both guesses about full lists.

**Test.** `a_missed_payment_is_listed_however_many_declares_came_after_it`.

**Cost.** One read of the log for each `declare` of a bond that is new to the command and has a past payment date, however many its agent made.
