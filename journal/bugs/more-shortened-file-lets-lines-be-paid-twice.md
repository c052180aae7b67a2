# Splitting a stopped file let lines in a paused gateway be paid twice

**Found by** an independent test that followed other tests' leads, by a model.

**How it showed.** 100,000 lines made up to 106,734 payments.

**Cause.** The applied part, run under the old name, ended the whole file's run. So the rest passed as a new file.

**Fix.** A version ends another's run only if it adds lines and is no mere beginning of it: it begins otherwise, ends alike, contains it, or has gone further than a request can reach. Otherwise it says that the run is still open.

**Test.** `the_applied_part_of_a_stopped_file_does_not_finish_its_run`, and `a_shorter_version_that_adds_a_line_does_not_finish_a_stopped_run`.

**Cost.** Such a run must be finished or given up.

**What failed, and what is left.** Our first fix asked only whether the version added a line. But the venue takes a request that is partly new, so the stopped one could still land. The record has no length, which leaves [two narrow cases](../deciding-that-a-file-is-new.md#what-is-left).
