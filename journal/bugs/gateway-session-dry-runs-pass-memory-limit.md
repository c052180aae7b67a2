# Dry runs in sessions passed a broker's limit of memory

**Found by** an independent test of the gateway, by a model.

**How it showed.** One broker flooded four sessions with dry runs of one transfer each. The gateway grew by over 900 MiB, where the limit is 256.

**Cause.** A submission that is not plain waits in a task of some kilobytes, and was counted as under 800 bytes. Requests for legs take the same path.

**Fix.** The task and both of its boxed futures are counted, the futures by `size_of_val`, so that the count follows the code. The flood now grows the process by about 300 MiB.

**Test.** `dry_runs_that_wait_in_sessions_stay_within_the_budget`: 883 MiB before, and 238 after.

**Cost.** Such a flood gets `overloaded` sooner. Nothing else was tried.
