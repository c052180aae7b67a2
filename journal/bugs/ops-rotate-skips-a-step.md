# A `rotate` that failed skipped a step when it was run again

**How it showed.** The first run could not write one file. The second wrote the files of step 2, whose certificates no broker trusted yet. And once a certificate or the authority had expired, `rotate` refused to write anything.

**Cause.** The plan was saved before the other files, and did not say that its step was unfinished. The files were checked with the expired certificates still in them.

**Fix.** A step is noted as unfinished until every file is written and the operator has been told what to do, and until then a new run repeats it. Every run, and `init` and `up`, first renews each certificate that is due, and replaces an
authority that has expired. Links between nodes no longer depend on either.

**Test.** `a_step_of_a_rotation_that_fails_is_repeated_and_not_skipped` and `certificates_and_authorities_that_have_expired_are_renewed_by_any_run` in [the plan's tests](../../crates/server/node/src/plan/tests.rs).

**Cost.** None.
