# A recovery from `plan.json` alone wrote no files for the hosts

**Found by** an independent test of the operator's tools, by a model, on real processes. `recover` exited with 0, and there was no `machines/HOST.toml` to copy out.

**Cause.** They were written only if their folder existed, and only `init` made that.

**Fix.** Whatever writes the plan of a venue on several machines makes the folder, so `rotate` does too.

**Test.** `a_new_ledger_begins_without_the_founders_that_were_leaving_and_each_host_gets_its_file`.

**Cost.** None.
