# After an upgrade, `open-day` asked needless questions, and some had no right answer

**Found by** a review of [the earlier fix](upgrade-open-day-misjudges-earlier-coupons.md), by a model.

**How it showed.** Every bond that 0.5.0 had paid was in doubt once, which taught the operator to answer `--unpaid`. If a coupon had been declared by hand at another rate, it was joined with the next. `--unpaid` then paid it again, and `--paid` lost the next.

**Cause.** The history counts the declares on 0.5.0's stream as somebody else's. And one word had to answer for several dates.

**Fix.** Those declares raise no doubt. An answer can name the dates that are unpaid, and must if a `declare` from before the command's first run fits no date. The question also shows which date each other `declare` is counted for.

**Test.** `the_former_streams_declares_put_no_later_coupon_in_doubt` and `of_joined_coupons_one_that_a_declare_may_have_paid_is_answered_for_by_its_date`.

**Cost.** Up to 16 reads for each due bond with others' declares. A script's bare `--unpaid` leaves such a joined payment in doubt.

**What we weighed, and what is left.** One question for each date would need a record of each answer, and the history keeps one date for a bond.
A `declare` that was meant for the next coupon, but came over half a period early, still counts for the unpaid last one. It paid that one's holders that one's amount, so once the next is declared, each holder has its due.
