# After a recovery every archive took the venue's own index for another history

**How it showed.** Among random losses, about one venue in sixty did not come back from `recover`. Each archive stopped with "a table in the store is of another history", and said to recover again.

**Cause.** An archive compares the last transaction in the index with its own, time and all. One that came from the base ledger has lost its time, while the index still had the true one. So it was enough that the index ended with such a transaction, as it may once a later run is lost or set aside.

**Fix.** The comparison counts only after what the last recovery kept of the tables. Up to there the recovery answers for them, and a file of a history that it gave up fails its proof.

**Test.** `an_index_that_ends_in_a_gap_is_not_taken_for_another_history` in [the tests of repeated recoveries](../../crates/testing/sim-cluster/src/run/gaps/again.rs).

**Cost.** None.
