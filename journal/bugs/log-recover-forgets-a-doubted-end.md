# `recover` forgot a damaged end that a start had cut off

**Found by** an independent test of the log's fixes, by a model.

**How it showed.** An older release's folder with a garbled end was started, and `resume` refused. `recover --folders current` then kept 54 of 57 acknowledged transactions, and said that nothing was lost.

**Cause.** The start erases the rubbish and keeps a note of it, which only a replica read.

**Fix.** `recover` reads that note too, and reports the end as damaged.

**Test.** `a_recovery_hears_of_a_damaged_end_that_a_start_has_cut_off`, in doubted_end.rs. It failed before the fix.

**Cost.** Such a recovery can void keys after a write that was only torn.
