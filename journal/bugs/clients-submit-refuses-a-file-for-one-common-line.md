# `submit` refused a new file for one standing payment

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** 200 new lines, one of them also in a recent file of 3,000, needed a name.

**Cause.** One hit among 16 sampled lines counted as a sixteenth of the long file, and was held against the short one's length.

**Fix.** With under three distinct hits, a second sample of the stretch where the new file would lie decides. A line that recurs in a sample counts at most as often as the new file has it.

**Test.** `a_small_file_may_share_a_standing_payment_with_a_large_one_but_not_be_a_piece_of_it`.

**Cost.** Up to 32 more lookups and one more reading for each such file. A scattered choice of lines with under three hits passes as new.
