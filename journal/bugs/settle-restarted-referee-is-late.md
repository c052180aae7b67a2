# A wrong batch can stand for over a minute

**Found by** a reading of [the limits beside the promises](../limits-beside-the-promises.md), by a model. It is open.

**How it shows.** A referee that restarts, or confirms a fault, executes the chain again from its checkpoint before it gives a verdict.

**What we built.** A checkpoint was due after every batch, in place of up to 16,000,000 transactions.

**Why it failed.** The test still failed. A checkpoint must lie before the wrong batch, so that batch is always executed again, and once more to confirm the fault. Nor does a checkpoint count until its header is final. The referee also stands still while it writes one, which on a large book would delay every verdict. We took it out.

**What we did not build.** Saving the verdict would pass the test, but not help with a fault that was yet to be found. A saved verdict that outlived a correction could halt an honest venue.

**What a fix would take.** Checkpoints that hold only what changed, and the codec's model. Both are new formats, and loading and hashing a large state would still take its time. A second referee hides a restart.

**Test.** `known_issue_a_referee_that_restarts_between_checkpoints_keeps_what_it_had_verified`, which is expected to fail.
