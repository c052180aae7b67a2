# Statements and coupons misled

**Found by** an independent test of the console, by a model.

**How it showed.** The latest lines were headed "from the start". A click during a search paged the last account, and paging jumped to the top. A coupon showed "first 0, count 0", no amount, and legs that could not be reached.

**Cause.** A link read as part of the heading, and the zeros of an excerpt were taken for facts.

**Fix.** The heading says which lines follow. An old result takes no click, and another page keeps the place. A coupon omits what is withheld, adds up the broker's legs, and pages through them.

**Test.** `paging_keeps_the_place_and_the_last_result_takes_no_click_while_the_next_loads`, and the test of a coupon beside it.

**Cost.** None.
