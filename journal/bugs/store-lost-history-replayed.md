# Files of a history that a recovery gave up passed for the new one's

**How it showed.** A venue was recovered from a replica of its store that lagged, and the last payment's number went to another. Then the old files arrived. A statement showed the payment that no longer existed, and nothing counted as damaged.

**Cause.** A proof covered a file's name and its venue, and both histories name their files alike.

**Fix.** A Parquet footer and a manifest say which generation wrote them, and up to which transaction. A recovery records where it cut the tables, in its lineage and in the plan, from which each node's configuration has it. So whoever can write to the store cannot take that knowledge away. A file that reaches beyond its generation's cut is damaged, and is made again or set aside.

**Test.** `files_of_a_history_that_was_given_up_give_no_statement_when_they_come_back` in [the tests of a recovered venue's answers](../../crates/cli/tests/operations/recovery/answers.rs).

**Cost.** The formats of footers, manifests, the lineage, the plan and the configuration have changed. The checks of a recovered venue also list the tables' folders.
