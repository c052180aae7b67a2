# A log whose files were replaced by equal copies is deleted at the next start

**Found by** an independent test of the log's fixes, by a model.

**How it showed.** `head-0` and `head-1` of running sequencers were replaced by equal copies. The nodes stayed healthy and pruned their logs. At the next start each found its first files gone, and deleted the rest.

**Cause.** Saves went through open descriptors to files that had lost their names. [The earlier fix](core-running-replica-never-repairs-a-lost-file.md) looked only for missing metadata, and compared other files by their contents.
So an equal copy of the last file also took no later entry until the scrub came round to it.

**Fix.** Every sync of the log compares the open file's inode with the one in the folder, and writes the file again if they differ. Nothing is promised before that.
The scrub does the same every 2 s for the metadata and the high-water mark. If the whole folder was moved or replaced, the node stops, since its lock is on the old one.

A running node also makes its `owner.*` and `voters.*` files again. Without them the folder would be taken by any node.

**Tests.** `what_is_synced_after_its_file_was_replaced_by_an_equal_copy_is_in_the_folder` and `a_running_nodes_stamps_are_made_again_if_they_are_deleted`. Both failed before the fix.

**Cost.** Two `stat` calls beside each sync.
