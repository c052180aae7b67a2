# From its second run, `open-day` hid which date it had counted a `declare` for

**Found by** an independent test of the fixes to the clients and commands, by a model.

**How it showed.** It offered as February's payment a `declare` that it had counted for January. After `--paid`, one of the two was never paid.

**Cause.** `counted` was worked out only for a bond that was new to the command, and the first run's announcement ended that.

**Fix.** It is worked out, as of that announcement, for as long as the history lists an older `declare`.

**Test.** `every_run_that_asks_about_a_declare_shows_which_date_it_was_counted_for`.

**Cost.** Those declares are read on each run until the bond's first payment is declared or recorded.
