# A lost sector and then a new leader aborted a sequencer

**How it showed.** A header in a running replica's last file was lost. When a new leader overruled entries after it, the replica panicked: "the log has no gaps".

**Cause.** Dropping entries used the code for opening a log, which ends it where the headers give out. But a running Raft relies on the entries before the overruled ones.

**Fix.** Those entries become holes, which peers repair, and the new ones go into another file.

**Test.** `entries_can_be_overruled_in_a_file_that_has_lost_a_header`, in [the log's tests](../../crates/platform/replicated-log/src/log/tests.rs), for each place of the loss and of the cut.

**Cost.** None.
