# A pipe went on after its file had been sent in two halves

**Found by** a review of [the fix for suspended runs](clients-submit-suspended-run-goes-on.md), by a model.

**How it showed.** A named pipe stood still after 10 of 200 lines. The first half was sent under its name, and the second as a new file. The pipe then paid the second half again.

**Cause.** A pipe records its reach before each request. That opened its run again, so it never saw that the first half had ended it.

**Fix.** Before each record it asks whether its run is open. If not, and another run has added lines, it sends nothing new. After the record it asks whether another version has finished meanwhile, as it may have been suspended just there.

**Test.** `a_pipe_does_not_go_on_once_its_file_has_been_sent_in_two_halves`, which holds it at either place.

**Cost.** A pipe's request takes four round trips and not two. A pipe that stops at the second question leaves its run unfinished.

**What we weighed, and what is left.** To stop at any ended run would also stop a live pipe that somebody had only given up with `--abandon`. [We later had to](clients-submit-pipe-ended-by-a-pipe-goes-on.md). A conditional record would need no reads, but a new format of the log.
Two pipes with one first line share a record, so the second question misses a first half that was itself a pipe. A run of 0.5.0 asks nothing.
