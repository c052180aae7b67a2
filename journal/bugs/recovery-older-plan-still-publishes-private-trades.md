# An older plan still published private trades

**Found by** an independent test of [the first fix](recovery-older-plan-publishes-private-trades.md), by a model.

**How it showed.** A plan from before `--publish never` was used for `rotate`, for a move to an empty store, or for `init` while the store was away or had lost `plan/publish`. After the next restart 8,000 transfers put 31,000 bytes on the ledger, and not 800 to 2,000.
While fixing it we saw a fifth way: with an older plan's `overflow`, the mirrors served every private body to anybody.

**Cause.** Only commands compared the mode with the store's record, and that had one copy.

**Fix.** The archives keep [the record](../records-that-only-grow.md), withhold bodies by it whatever their files say, and tell the mirrors. `rotate` and a move now refuse such a plan too, since it may lack the mirrors.

**Tests.** [`nodes_keep_a_venue_private_on_the_files_of_an_older_plan_that_no_command_could_refuse`](../../crates/cli/tests/operations/recovery/older_plans.rs), and those of [the recorder](../../crates/roles/poster/src/recorder.rs).

**Cost.** A new message from the archives to the mirrors. An `overflow` mirror serves strangers only once it has heard an archive. The design's page has the rest.
