# The console said "Serving" without clerks

**Found by** an independent test of the console, by a model.

**How it showed.** With both clerks killed, a due instruction waited for "nothing", in green.

**Cause.** The page did not look at the clerks.

**Fix.** At level 2, a venue whose clerks are all unready gets the red frame, and a due instruction says that no clerk is at work.

**Test.** `an_instruction_names_whom_it_waits_for_and_missing_clerks_are_an_emergency`.

**Cost.** None.
