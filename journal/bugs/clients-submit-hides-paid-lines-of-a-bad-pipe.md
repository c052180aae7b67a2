# A pipe's malformed line hid lines that were paid

**Found by** an independent test of the clients, by a model.

**How it showed.** A named pipe had 100 payments and then a line of totals. 64 were paid, `--results` was empty, and the error said "at least 0 transactions applied".

**Cause.** The next request is made while one is under way. An error in making it ended the run before the results came.

**Fix.** That error is kept until they are written.

**Test.** `a_pipe_with_a_malformed_line_reports_every_line_that_it_has_sent`.

**Cost.** The error comes one request later.
