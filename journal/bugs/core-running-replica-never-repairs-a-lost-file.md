# A running replica never notices that a file of its log is gone

**Found by** an independent test of the core, by a model.

**How it showed.** Each ledger in turn lost the same old file, and stayed healthy. After a restart no disk had those final entries. A replica that did not have the file open exited instead.

**Cause.** The scrub's thread saw the loss, but the second look went through a descriptor that was still open.

**Fix.** A file that was deleted or replaced is written again from that descriptor, as are the metadata and the high-water mark. Without one it is made empty, and repaired from peers.

**Tests.** `files_that_are_deleted_or_replaced_while_they_are_open_are_written_again` and `the_entries_of_a_file_that_is_deleted_while_it_is_closed_become_holes`.

**Cost.** A suspect file is read twice more.
