# A healthy referee checked nothing after the ledgers had gone on from an older copy

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After [the ledgers were copied](../../docs/operators/starting.md#when-most-ledgers-disks-are-lost) from one that was behind, a challenge was still undecided 75 slots later. The referee was healthy, and logged nothing.

**Cause.** No entry followed the last one that it had read, so it dropped every page. Only at its start did it compare its place with the ledger.

**Fix.** It starts again from its checkpoint, as after a restart, if an answer has [a lower revision than it knew when it asked](ops-take-over-does-not-fence-after-ledgers-were-copied.md), or shows another entry in the place of its last.

**Test.** `a_running_referee_judges_what_comes_in_the_place_of_a_ledgers_lost_end`, in [referee.rs](../../crates/ledger/audit/tests/settlement/referee.rs).

**Cost.** If the checkpoint's entry is lost too, it verifies from the first batch, and is unhealthy meanwhile.

**What remains.** If only notes were lost, and it hears nothing until the ledger has made up its revisions, it skips the notes that reuse their numbers.
