# A pipe that lacked applied lines cut the file of results

**Found by** an independent test of the clients, by a model.

**How it showed.** `head -100 file | keelhaul submit /dev/stdin` was rightly refused, but left 100 of 5,000 results. So did a pipe that paused and then differed.

**Cause.** A pipe's writer may wait for results, so the file was made anew whenever the pipe ran dry, as it also does at its end.

**Fix.** While applied lines are being compared, the file is replaced only by at least as many results as it has. A writer that waits finds its results there either way.

**Test.** `a_pipe_that_lacks_applied_lines_keeps_the_file_of_results`.

**Cost.** A run from a pipe counts the lines of the earlier file.
