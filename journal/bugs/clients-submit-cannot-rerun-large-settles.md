# A file of long lines could not be run again

**Found by** an independent test of the clients, by a model.

**How it showed.** The first run of 2,200 `settle` lines worked. Each rerun failed with `too_large`, and never applied a new line.

**Cause.** Applied lines were sent again 2,048 at a time, whatever their size.

**Fix.** A request ends with the line that takes it past 256 KiB.

**Test.** `a_file_of_the_longest_lines_can_be_run_again`.

**Cost.** None.
