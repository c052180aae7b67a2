# `recover` dropped transactions that its sources showed, and deleted the evidence

**How it showed.** It exited with 0 and kept 13 of 213, though an archive's headers, or `legs/` and `index/`, reached the end. `--confirm` then deleted those files.

**Cause.** Only what held transactions counted as a sign of them, and a file was read no further than a damaged size.

**Fix.** Whatever has a proof or a checksum and names a transaction is a sign: headers, pages, manifests, registries, writes, records behind damage, legs, the index, the last recovery's lineage, and the backup of a later generation.
What is found by searching past a damaged size is only a sign, since it might be an imitation inside a transaction. What a recovery takes out of the store goes to `set-aside/`.
The report no longer calls the history whole, and says when nothing shows where it ended.

**Test.** `whatever_is_lost_it_keeps_all_that_survives_and_refuses_if_anything_shows_more` tries 672 combinations of losses. It is in [the simulation's remains](../../crates/testing/sim-cluster/src/run/remains.rs), with `what_a_recovery_takes_out_of_the_tables_is_set_aside`,
`it_says_when_nothing_shows_where_the_log_ended` and `a_later_generation_that_only_its_backup_or_its_lineage_shows_is_not_dropped`.

**Cost.** After a loss of power an archive's headers may be a moment ahead of its history. If no sequencer has the rest, `recover` now refuses until the operator moves that file away.
