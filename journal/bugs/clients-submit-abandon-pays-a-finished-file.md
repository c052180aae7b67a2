# `--abandon` of a finished run paid its file again

**Found by** a reading of the clients' fixes, by a model.

**How it showed.** `submit file --abandon monday` paid all of a file that had finished as `monday`.

**Cause.** The name was excused from every comparison, whether or not there was a run to give up.

**Fix.** Only an unfinished run is excused.

**Test.** `giving_up_a_finished_run_does_not_pay_its_file_again`.

**Cost.** If the command stops between giving a run up and its first line, a like file then needs a name.
