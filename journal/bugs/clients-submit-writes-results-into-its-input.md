# `submit` wrote its results into its own copy of the file

**Found by** an independent test of the clients, by a model.

**How it showed.** With `--results /dev/fd/3` but no `3>`, it paid some lines, lost their results and stopped.

**Cause.** Its temporary copy of the input had got descriptor 3 by the time that it opened the results.

**Fix.** `ensure_apart`, which runs before `submit` opens anything, refuses an output that names a closed descriptor.

**Test.** `nothing_is_paid_if_the_descriptor_for_the_results_is_not_open`.

**Cost.** None.
