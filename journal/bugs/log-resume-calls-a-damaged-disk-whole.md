# `resume` drops acknowledged payments if a surviving disk has a bad sector

**Found by** an independent test of the replicated log, by a model.

**How it showed.** The leader was lost, one follower lagged, and the other had a sector of zeros in its last file. `resume` called that disk whole and went on from the one that lagged. Three acknowledged numbers went to other payments.

**Cause.** Opening a log truncated its last file at the first lost header, and kept no record of that. Both copies of a header lie in one sector.

**Fix.** Opening searches beyond a lost header. If it finds sound ones, the file stays, and the gap is repaired from peers like any hole. A log that has lost synced entries is [not whole](../knowing-where-a-log-ended.md),
and drops a damaged entry that was synced only if its peers can do without its disk.

**Test.** `crates/platform/replicated-log/tests/log/lost_ends.rs` has a bad sector, a flipped bit, zeros, rubbish, a cut and a lost file.

**Cost.** One small write for each batch. A log whose majority needs the damaged disk now waits for the true one, or for `recover`.

**What we had wrong.** An older test cut a byte off a *synced* entry, called that a torn write, and expected `resume` to drop it. The absent replica could have acknowledged that entry. The test now also puts the mark back, as a true torn write leaves it.
