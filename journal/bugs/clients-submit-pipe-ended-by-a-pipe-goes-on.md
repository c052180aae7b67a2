# A pipe went on after a second pipe had ended its run

**Found by** an independent test of [the fix for suspended pipes](clients-submit-suspended-pipe-goes-on.md), by a model. The bug is older than that fix.

**How it showed.** A named pipe stood still after 100 of 200 lines. A second pipe sent just those 100 under its name, and the rest went as a new file. The first pipe then paid the rest again. Every exit was 0.

**Cause.** Pipes with one first line share a record, so the second ended the run without adding a line. We had wrongly assumed that only `--abandon` does that, and let such a pipe go on.

**Fix.** A pipe whose record was open, and is now finished, sends nothing new.

**Test.** `a_stalled_pipe_stops_once_a_pipe_of_its_applied_lines_has_ended_its_run`.

**Cost.** `--abandon` now stops a live pipe too, at its next request. Run again, it goes on where it stopped.

**What we weighed, and what is left.** If a pipe that adds no line left the run open, the rerun of one that was killed after its last line could never finish it.
The first pipe still goes on if it was suspended between its question and its record, or if the venue has forgotten the record, as it keeps only 1,024 of a broker.
