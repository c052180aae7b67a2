# A completed run stayed unfinished

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** A stopped run was completed from a pipe, from the file of its pipe, or by a mended and longer file. Every unnamed file was then refused.

**Cause.** Our fix for [shortened files](more-shortened-file-lets-lines-be-paid-twice.md) ignored a pipe's length and last line, and took every stopped request to have 8,000 lines.

**Fix.** A pipe's end counts. A request now grows by a quarter of the lines really sent, so it has at most 64 plus a quarter of those applied. A version that adds as many ends the run.

**Test.** `a_stopped_run_is_finished_from_a_pipe_or_a_file_or_by_a_mended_and_grown_version`, and `no_request_goes_beyond_the_reach_even_after_a_pipe_has_trickled`.

**Cost.** The bound does not cover a stopped run of 0.5.0, which had several requests under way, or a suspended command that later goes on.

**What failed, and what is left.** A pipe's run, or a mended and longer file's, that stopped within one request of its end still needs `--abandon`. The record has no length, and to end it on a guess could pay lines twice.

**The second fix.** A pipe now records how far each request goes before it sends that, which costs a round trip for each. A file ends a stopped version whose last line it has just once, at or after the applied ones.
The test is `a_run_that_stopped_near_its_end_is_finished_by_a_file_that_covers_all_that_it_sent`. A file whose last line was changed still needs `--abandon`. Its length could take the last line's place in the record, but the check between two keys needs that line.

We weighed a second record for the length, and did not build it. It would halve the runs that the venue remembers. Nor would it help if the last line was removed, as the stopped request can then still land.
