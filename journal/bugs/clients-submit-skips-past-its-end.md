# A run of `submit` that got `already_applied` went on after another version had ended it

**Found by** an independent test of the fixes to the clients and commands, by a model.

**How it showed.** By reading: that answer skipped the check that a repeat's results lead to.

**Cause.** Only results marked lines as perhaps another run's.

**Fix.** That answer does too.

**Test.** `a_run_that_skips_applied_lines_does_not_go_on_once_a_shorter_version_has_ended_it`.

**Cost.** One more read after such an answer.
