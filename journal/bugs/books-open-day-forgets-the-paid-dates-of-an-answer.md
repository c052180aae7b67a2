# `open-day` paid the dates that an answer had left out, if the issuer was short at first

**Found by** an independent test of the fixes to the clients and commands, by a model.

**How it showed.** `--unpaid QUESTION:DATE` ended in `insufficient_funds`. Once the issuer had the cash, a plain run declared all the question's dates.

**Cause.** Nothing records an answer until its `declare`. And any record date that had come was taken to show that all overdue dates were unpaid.

**Fix.** A record date shows that only if it is before the second of them. An answer that leaves dates out announces one that is not, so the next run asks again.

**Test.** `an_answer_for_some_dates_that_meets_a_short_issuer_is_asked_for_again`, for either date.

**Cost.** A full answer for several overdue dates must be repeated too, as the guide always said.

**What we weighed, and what is left.** The rule alone would miss an answer that names only the first date, whose record date may have come already. The history keeps one date for a bond, so it cannot hold the answer itself.
