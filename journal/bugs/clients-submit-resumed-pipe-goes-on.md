# A resumed pipe went on after its file had been sent in two halves

**Found by** an independent test of [the fix for suspended pipes](clients-submit-suspended-pipe-goes-on.md), by a model. The bug is older than that fix.

**How it showed.** A killed pipe was run again, and stood still before its first new line. Its file was sent in two halves, and the pipe then paid the second half again. Every exit was 0.

**Cause.** At its first new line, `Run::begin` opened the run again without asking. The check before the request then found it open.

**Fix.** A pipe on a used stream no longer writes that record. The one before each request opens its run, after the check.

**Test.** `a_stalled_pipe_stops_if_its_file_was_split_before_its_first_new_line`.

**Cost.** If another version adds lines before the pipe's first new one, the pipe may stop and need another run.
