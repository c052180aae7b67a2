# One archive with an old file kept the new store from getting any backup

**How it showed.** The store was moved as the guide says, but the first archive's machine did not get its new file. Every node was healthy, and transactions became final. Yet the new store's backup stayed at transaction 551 of 12,079.

**Cause.** The old store still bore the venue's marks, so that archive went on backing up there. The others left the work to it, and waited for ever to find what it announced.

**Fix.** `init` marks the old store as left. A node that reaches it by the old URL writes nothing there and is unhealthy, so the next archive takes over. A move back takes the mark away.
A store that `init` cannot reach gets no mark. The backup's lag then still shows it.
At first `recover` missed the mark if its plan was from before an earlier recovery too: a rehearsal passed on the old store, and `--confirm` failed only after it had begun. It now refuses at once.
At first the mark came after the new plan, so an `init` that was killed in between left none, and nor did the next. Now [the plan remembers](ops-failed-move-shuts-the-live-store.md) that it is owed.

**Test.** `a_file_from_before_a_move_of_the_store_backs_up_nothing_until_the_venue_moves_back` and `a_move_of_the_store_that_stops_once_the_plan_is_written_has_shut_out_the_old_files`, in [the plan's tests](../../crates/server/node/src/plan/tests.rs), and `a_store_that_was_left_is_refused_whichever_generation_the_plan_names` in [lineage.rs](../../crates/server/recovery/src/lineage.rs).

**Cost.** One more object under `owner/` in the old store. During a move, sequencers are unhealthy until they are restarted with their new files, though they work on. `recover` refuses a plan from before the move.
