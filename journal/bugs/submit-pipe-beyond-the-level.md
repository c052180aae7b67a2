# A pipe's good lines were refused with one beyond the feature level

**Found by** an independent test of the clients, by a model.

**How it showed.** None of 30 good lines was applied, and the command sometimes said that they might have been.

**Cause.** A file's levels are checked beforehand. A pipe's were not, so the bad line shared a request with the good ones.

**Fix.** A line that asks for a higher level than any before it begins a request, and gets the file's dry run first.

**Test.** `a_pipe_is_sent_up_to_a_line_that_is_beyond_the_feature_level`.

**Cost.** A dry run for each level that a pipe uses.
