# A suspended `submit` went on after its file had been sent in two halves

**Found by** a review of [the fix for completed runs](clients-submit-completed-run-stays-unfinished.md), by a model.

**How it showed.** The first half ended the stopped run, so the second passed as a new file. The suspended command then paid the second half again.

**Cause.** A version ends a run once it has passed that run's one request under way. That took the run for dead. It also went by where the stream had stood at its own start.

**Fix.** A run whose request turns out to be a repeat asks whether it is still unfinished before it sends new lines. The queue of requests is gone, so none leaves before that. A version counts from the last repeat that it met.

**Test.** `a_run_that_was_held_up_does_not_go_on_once_its_file_has_been_sent_in_two_halves`.

**Cost.** One read after each repeated request. Of two versions that run at once, the longer may stop and need another run.

**What we weighed, and what is left.** A run of 0.5.0 has several requests under way, and asks nothing. A pipe records its reach before each request, which opens its run again, and took [a fix of its own](clients-submit-suspended-pipe-goes-on.md).
