# `open-day` forgot one early `declare` that paid two coupons

**Found by** an independent test of the fixes to the clients and commands, by a model.

**How it showed.** It came on February's eve, for January and February. After `--paid` for January, February was declared again.

**Cause.** [The earlier fix](books-open-day-forgets-an-early-declare.md) recalled only a `declare` of just the next coupon's rate.

**Fix.** It recalls any of at least that rate.

**Test.** `an_answer_for_one_coupon_does_not_forget_a_declare_that_joined_it_with_the_next`.

**Cost.** Another large event of that half period can be asked about twice.
