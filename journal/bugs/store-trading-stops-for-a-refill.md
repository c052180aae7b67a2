# Trading stopped while all archives refilled

**Found by** an independent test at full size, by a model, on aaf7d2d3.

**How it showed.** All three archives were emptied at 200,000 transactions a second. Trading stopped after 10 s, for 71 s.

**Cause.** An archive stored blocks only in order, so an empty one took none until it had refilled. The resolvers stopped once they held 256 MiB.

**Fix.** The archives [spool new blocks](../spooling-during-a-refill.md) meanwhile. With a store that takes 10 s to open an object, 320 MiB of payments were all confirmed before the refill ended.

**Test.** [refills.rs](../../crates/testing/sim-cluster/src/run/tests/refills.rs), which also crashes, empties and damages the archives in the middle.

**Cost.** Those blocks are written twice. One message and one field of the archives' status are new.
