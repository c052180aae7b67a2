# A node that is running out of inodes calls itself healthy

**Found by** an independent test of full disks, by a model, as a lead.

**How it showed.** A sequencer whose disk had bytes to spare but five inodes was healthy. With none it would have paused at its next file, with no alert before.

**Cause.** The watch on the disk counted only blocks.

**Fix.** A disk has at most as much room as its free inodes stand for, at 4 MiB each or their share of the disk if that is more. So the reserve, the alert and `storage_full` cover both.

**Test.** `a_disk_that_is_out_of_inodes_has_no_room`.

**Cost.** A large disk keeps 256 inodes in reserve.
