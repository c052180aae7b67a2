# A stranger's idle connections used up a node's open files

**How it showed.** With a limit of 4,096 files, 4,200 idle connections to the port for `/health` killed a sequencer.

**Cause.** The port's budgets were fixed, and came to 24,576 connections.

**Fix.** A node keeps half of its files, up to 4,096, for itself. The port's limits are cut to fit the rest, and it accepts nothing while those are all open. A node refuses to start with fewer than 1,024.

**Test.** `a_crowd_of_idle_connections_leaves_a_node_with_few_open_files_enough_for_itself` in [strangers.rs](../../crates/cli/tests/operations/strangers.rs).

**Cost.** A gateway with fewer than 28,700 files has room for fewer connections.
