# Statements were refused while merging lagged

**Found by** an independent test at full size, by a model.

**How it showed.** With 109 runs in the index, 71% of 100 statements a second were refused.

**Cause.** A statement started two threads for each run, and a slow one was then made by up to three archives.

**Fix.** Runs are sifted in memory first, and an archive drops a search that it cannot begin in half a second. [The journal](../statements-while-merging-lags.md) has the figures, and what a full store still does.

**Test.** `a_statement_that_finds_no_worker_in_time_is_left_to_the_next_archive_but_one_that_waits_for_the_log_is_not`. [An experiment](../../experiments/statements-on-many-runs/README.md) shows the threads' part.

**Cost.** A statement that would have been begun between 0.5 and 1 s now waits for the next archive.
