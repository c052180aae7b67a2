# `submit` refused a file that had lost its turn as an edit of itself

**Found by** an independent test of the fixes of payments, by a model.

**How it showed.** Of 60 parallel files with a short `--timeout`, about 20 applied nothing and were refused when run again unchanged.

**Cause.** A run steps back by ending, and every end marks the file's first and last lines. The rerun met those marks.

**Fix.** A run that found no like file, and steps back, leaves a further mark made from its contents. A rerun that finds this disregards the marks of its ends. It is still compared with every earlier line.

**Test.** `a_file_that_lost_its_turn_is_applied_when_it_is_run_again`. It passes however the runs interleave, and shows the bug when any two begin together.

**Cost.** Two more records in the log at a run's first step back.

**What we weighed, and what is left.** We first meant to step back without marks. But those are what stops a like file that begins meanwhile, so a shared last line could have been paid twice. A run that is killed or cut off between its two ends still needs a name, which the error offers.
