# `submit` exited with 0 though its named file was rewritten meanwhile

**Found by** an independent test that followed other tests' leads, by a model.

**How it showed.** The file's new last line was never paid.

**Cause.** A named file may grow, so it was not checked at all.

**Fix.** It must still begin with all the lines that were read.

**Test.** `a_named_file_may_grow_as_it_runs_but_not_change`.

**Cost.** A file that was touched is read again.
