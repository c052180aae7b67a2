# A broker's `submit` paid again the venue's named files of one line

**Found by** an independent test of the fixes to the clients and commands, by a model.

**How it showed.** Its unnamed file held all of three such files, and was applied.

**Cause.** A broker sees the venue's files only as requests. One shared line of a request was dropped as chance before the files of one line were counted.

**Fix.** They are counted first.

**Test.** `a_broker_does_not_pay_again_the_venues_named_files_of_one_line`.

**Cost.** A file also needs a name if it merges lines that were each its broker's only one in a request of the venue's.

**What we weighed, and what is left.** A single shared line is still paid again, even if it ends both files or is half of the venue's. A broker's log does not show the venue's files' ends, and to take each request's for them would refuse unrelated files.
