# Setting up a drill shut the live venue out of its store

**Found by** an independent test of backup and restore, by a model. `init --store COPY` on a copy of `plan.json` marked the true store as left. The live venue backed nothing up, and its own recovery was refused.

**Cause.** A copy of a plan is the plan, and [any other store was taken for a move](upgrade-init-abandons-the-live-store.md).

**Fix.** `init` refuses, and names two flags. `--store-is-copy` takes a store that bears the venue's marks, and never touches the old one.

**Test.** `only_a_move_that_is_asked_for_shuts_the_nodes_out_of_their_store`.

**Cost.** One flag.
