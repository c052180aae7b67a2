# `recover` called the tables whole though an old file was lost, and did not bring it back

**How it showed.** An old file of `transactions/` was deleted or damaged, and the index was whole. Its transactions stayed `unavailable` after a recovery, though the base ledger had them.

**Cause.** `recover` looked only at the files that storing needed, since to make an old one again executes the history from its start.

**Fix.** Up to 50 million transactions it does so. It reads every file, takes what is lost from the base ledger, and sets that run of the index aside, so that the archives store the file before they prune again.

In a longer history that would turn a recovery of minutes into one of days, and need all history on the archives' disks. There it holds the listing against the index, and reports a file that is missing. The guide says how to have it made again.

**Test.** `an_old_file_that_is_lost_under_a_whole_index_is_reported_and_a_recovery_brings_it_back` in [the simulation's remains](../../crates/testing/sim-cluster/src/run/remains.rs), and `in_a_long_history_an_old_file_is_made_again_only_once_its_run_is_gone` in [the tests of repeated recoveries](../../crates/testing/sim-cluster/src/run/gaps/again.rs).

**Cost.** A rehearsal of a short history reads all of `transactions/`. The file that is made again has no ids, streams or true times, as after any gap.
