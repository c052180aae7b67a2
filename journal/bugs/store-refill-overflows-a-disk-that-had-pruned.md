# A refill overflows a disk that had pruned the codec's segment

**Found by** an independent test of [that pruning](../pruning-the-codecs-segment.md), by a model.

**How it showed.** On disks of 300 MB, an emptied archive downloaded what it had pruned, and hung with no byte free. With one of two emptied, trading stopped for all of the 140 s that were watched. Before that fix, the same load stopped the venue with no fault at all.

**Cause.** The backup's start is marked only as a check of it begins, and a check reads 4 MiB a second.

**Still open,** and not tried. The tester suggests marking the start when an archive prunes. [The script](../../tests/known-bugs/store-refill-overflows-a-disk-that-had-pruned.py) is expected to fail.
