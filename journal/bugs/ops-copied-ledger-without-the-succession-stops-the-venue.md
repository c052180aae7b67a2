# A ledger that has lost the last succession stops the venue

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** [The ledgers were copied](../../docs/operators/starting.md#when-most-ledgers-disks-are-lost) from one that had been down since before a `recover`. Every sequencer and archive then stopped for good, with "the venue was recovered".

**Cause.** That ledger names the venue's predecessor. A generation's name has no order, so the nodes take any other name for a successor's.

**No fix is built.** Two were examined in the code, and neither was run.

- To go on by the store's word. The ledger would meanwhile give the lease to any sequencer of the predecessor that still runs, so two generations could acknowledge. Nothing would settle either.
- To have the archives post the succession again. They would have to do what `recover` does first: compare the anchored batches, and have the sequencers wait out the predecessor's lease. An archive that mistook a successor for a predecessor would take the venue back from it.

**What helps.** Another `recover --confirm --folders current` posts a succession. In a run of this case it kept every transaction and key, and the venue traded and settled again. The guide now says so.

**Test.** Its script was expected to fail.

**Since fixed** by [epochs and floors](../epochs-and-floors.md). Such a ledger is now below the floor that `recover` leaves, so it answers nobody, and the venue trades on. The scene is a passing test in [resuming.rs](../../crates/cli/tests/operations/resuming.rs).
