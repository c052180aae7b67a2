# The test of 2,400 batches outlasted its wait

**Found by** CI, on a machine whose load average other work had raised to as much as 300.

**How it showed.** `more_dates_than_fit_in_an_entry_are_settled_and_no_entry_ends_within_a_request` gave up after 120 s of waiting for all to be final and stored.

**Cause.** Each of its dates ends a batch, and the backup's one thread creates and syncs a file for each. That thread leads the profile. The test takes 10 s alone, and had taken 43 to 88 s beside the others. The failed run left no logs, so starvation is inferred.
We first suspected the new changes to executors and archives. But 3dbb7fe2 took 8.4 and 8.5 s, and the new program 8.5 and 8.3.

**Fix.** It runs alone, with the other tests that judge a deadline. Its limit and its load are unchanged.

**Cost.** 10 s of CI.
