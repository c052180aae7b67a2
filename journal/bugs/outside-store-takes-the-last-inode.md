# A folder store took its disk's last inode

**Found by** an independent test of what the code assumes of S3 and file systems, by a model. The nodes on that disk hung, and brokers got `unavailable`.

**Cause.** The store's reserve counted only bytes.

**Fix.** It also leaves a twentieth of the inodes, up to 16,384. A lease may use either reserve, since a venue beside a full store could not start without one.

**Test.** `only_a_lease_or_a_mark_may_use_the_last_bytes_or_inodes`.

**Cost.** The store is full a little sooner. The nodes' own watch still counts only bytes, so it misses inodes that another program takes.
