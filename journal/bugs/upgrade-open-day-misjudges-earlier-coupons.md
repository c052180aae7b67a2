# `open-day` missed unpaid coupons from before its first run, and asked about paid ones

**Found by** an independent test of the books, by a model.

**How it showed.** A coupon that a plain `set_date` had passed was not listed if level 2 began late, or if 0.5.0 had declared a later one. Coupons that were declared by hand, on another stream, or before a new record date were joined to the next question, so `--unpaid` paid them again.

**Cause.** It kept one date for each bond, and took all before that for paid and all after it for open. It searched only 10,000 entries for the start of level 2.

**Fix.** Each earlier `declare` is matched with the dates whose payments come to its rate, and whose holders it paid. What is left is open, gaps included. The search goes on until it finds the activation, from where the resolvers say that the formats switched.

**Test.** `a_missed_payment_is_listed_though_level_2_began_late_in_the_log`, `of_the_coupons_from_before_its_first_run_only_those_that_no_declare_paid_are_listed` and `a_record_date_does_not_reopen_what_the_former_stream_paid`.

**Cost.** In a venue that began with 0.5's formats and stayed long at level 1, each run reads that much of the log while any bond of that time is new to the command. We did not time it.

**What failed, and what is left.** The history lists only a bond's last 16 declares. One at another rate is still asked about.
