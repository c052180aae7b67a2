# The codec's segment filled the archives for good

**Found by** an independent test of the core, by a model, on ae0fb7ef.

**How it showed.** One broker paid with long memos, with default settings and no fault. Once the archives' disks were low, every broker got `storage_full` for ever, though all was final and stored. It showed on disks of 300 MB and of 3,000 MB. Reads alone did the same to a quiet venue.

**Cause.** Archives kept all history since the start of the codec's current segment, for a poster to compress again after a restart. That segment ends by canonical bytes and by batches. Memos and reads add to neither, and the traffic that would have ended it was refused.

**Fix.** An archive that is short of room, and has nothing else to prune, prunes the final part of the segment too. A poster [reads that from the tables](../pruning-the-codecs-segment.md), and a recovery leaves it there.
A venue that was stuck served again 2.7 s after its nodes were started with the fix.

**Test.** [upkeep.rs](../../crates/testing/sim-cluster/src/run/tests/upkeep.rs) outgrows the archives within one segment, and then restarts them all, or loses every disk.

**Cost.** Such an archive needs the store to publish again after a restart. With 384,000 of 640,000 transactions pruned, the next was final 6.8 s after it served again. No format changes.
