# Full disks were reported as no answer

**Found by** an independent test of the log, by a model.

**How it showed.** When another program filled the sequencers' disks, brokers got `storage_full` for a second, and then `unavailable`.

**Cause.** An exhausted sequencer answers no ping, and the gateway's outage came before its warnings.

**Fix.** In an outage, fresh warnings of full disks come first.

**Test.** `sequencers_that_a_full_disk_has_silenced_are_still_said_to_lack_room`, in [disks.rs](../../crates/cli/tests/operations/disks.rs). Its one run before the fix failed in its own set-up, by waiting for the wrong words, so only the script showed the bug before and its absence after.

**Cost.** None.
