# A resumed audit reported an empty chain

**Found by** an independent test of settlement, by a model.

**How it showed.** `audit --state FILE --batch N`, run again, said `ok` with no batch and the empty venue's root.

**Cause.** A resumed reader begins at the start of its segment. The command ended as soon as execution had reached the batch, and reported the reader's place.

**Fix.** The reader first goes through what was executed, and checks it against the headers.

**Test.** `an_audit_whose_state_file_has_reached_the_batch_finds_the_same_again`.

**Cost.** Such a run decodes its segment again.
