# `submit` did not compare a file with a named one whose run was forgotten

**Found by** an independent test of the fixes of payments, by a model.

**How it showed.** After 1,024 more runs, an unnamed edit paid 98 of a named file's 100 lines again.

**Cause.** Only its run showed that a named stream was a file's. Without one it was taken for a program's, and skipped.

**Fix.** The list of streams says which may be a forgotten run's. Such a stream is compared unless its first line is shown to lack the mark that a forgotten run leaves. Nothing stored changes.

**Test.** `a_named_file_is_compared_after_its_run_is_forgotten_and_a_programs_stream_is_not`.

**Cost.** Once a broker has had 1,024 runs, two lookups for each of its other streams. The venue's key cannot look up a broker's stream, so it then reads those of the broker's programs too, and may need a name.

**What we weighed, and what is left.** Comparing every stream would make any broker with a busy program name all its files. A broker is still not shown the venue's forgotten files.
