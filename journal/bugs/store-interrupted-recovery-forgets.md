# A recovery that was interrupted took sources away from the next run

**How it showed.** Run again, `recover` no longer knew of a stream that had been opened in a gap, which then expected 1. In another case it refused for a lost revocation, which the first run had found in a snapshot.

**Cause.** It set aside the end of the tables and the index, and snapshots whose public manifest was damaged, before it stored the lineage that makes the new generation count. So the next run read the old generation again, without those.

**Fix.** The lineage is stored first. A run that follows an interruption after that goes on from the new backup, and sets the rest aside.

**Test.** `wherever_a_recovery_is_interrupted_the_next_knows_as_much` in [the tests of repeated recoveries](../../crates/testing/sim-cluster/src/run/gaps/again.rs) interrupts it at every change to the store.

**Cost.** None.
