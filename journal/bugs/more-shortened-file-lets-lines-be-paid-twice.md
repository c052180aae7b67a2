# Splitting a stopped file let lines in a paused gateway be paid twice

**Found by** an independent test that followed other tests' leads, by a model.

**How it showed.** 100,000 lines made up to 106,734 payments.

**Cause.** The applied part, run under the old name, ended the whole file's run. So the rest passed as a new file.

**Fix.** A version that adds no line ends no other version's run, and says so. The rest also ends as the whole did, and so needs a name.

**Test.** `the_applied_part_of_a_stopped_file_does_not_finish_its_run`.

**Cost.** Such a run must be finished or given up.

**What failed, and what is left.** A shorter version that does add lines [still ends the run](../deciding-that-a-file-is-new.md#what-is-left). It looks like a mended file, as the record has no length.
