# An emptied leader doubted the store's clock

**Found by** an independent test of the log, by a model.

**How it showed.** Beside a store that was always 30 s off, a restart with one empty disk served nothing until the next election.

**Cause.** Each disk has its own note of that offset, and only the leader could set the time.

**Fix.** Any sequencer whose note bears the stop out sets it, once the log has a leader, and the others take it over. It was the leader's existence, and not its own disk, that showed most disks to be whole. Sending the offset to peers would have needed a new message.

**Test.** `a_store_whose_clock_is_always_wrong_bears_out_a_stop_whichever_disk_has_forgotten_that`, in [sequencer.rs](../../crates/roles/sequencer/tests/sequencer.rs). It failed before the fix.

**Cost.** None is known.
