# A folder store took its disk's last inode

**Found by** an independent test of what the code assumes of S3 and file systems, by a model. The nodes on that disk hung, and brokers got `unavailable`.

**Cause.** The store's reserve counted only bytes.

**Fix.** It also leaves a twentieth of the inodes, up to 16,384. A lease may use either reserve, since a venue beside a full store could not start without one.

**Test.** `only_a_lease_or_a_mark_may_use_the_last_bytes_or_inodes`.

**Cost.** The store is full a little sooner. The nodes' own watch still counts only bytes, so it misses inodes that another program takes.

**Later.** The nodes' watch came to count inodes too, and a reading by a model found that it took "none free" for a full disk, though some file systems always report that. It would have refused every transaction there. We had no such file system to run it on.
Ignoring a zero, as the store does, would release the brake just when the last inode goes. So on a zero the watch tries to make a file without a name, and believes only a refusal for want of room. The test is `a_disk_that_reports_no_free_inode_but_takes_a_file_has_room`.
