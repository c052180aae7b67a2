# An edit of a piped file was paid again

**Found by** an independent test of the clients, by a model.

**How it showed.** A pipe finished under a name. The same lines with another first one, and no name, were paid in full.

**Cause.** A pipe's run is recorded before its last line is known, and nothing filled that in.

**Fix.** It is recorded again, with its last line, just before it ends.

**Test.** `a_pipes_last_line_is_remembered_after_many_other_files`.

**Cost.** One more record in the log for each pipe.
