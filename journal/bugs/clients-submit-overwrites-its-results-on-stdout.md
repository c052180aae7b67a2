# `submit`'s summary overwrote its results

**Found by** an independent test of the clients, by a model.

**How it showed.** With `--results /dev/stdout > FILE`, the first results were missing, and the exit was 0.

**Cause.** The file was opened a second time, with a position of its own.

**Fix.** An output that is the same file as standard output or error shares that descriptor.

**Test.** `results_and_summary_share_a_standard_output_that_is_a_file`.

**Cost.** None.
