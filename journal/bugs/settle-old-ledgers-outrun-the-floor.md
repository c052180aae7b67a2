# Ledgers on old disks took back final entries unnoticed

**Found by** an independent test of `resume`, by a model. It was listed as a limit, and a review of the limits found that a fix was possible.

**How it showed.** Ledgers that were put back while no archive heard them reached the floor's term and index again. Once their chain was longer than the recorded one, and had as many notes, the archives believed them and replaced [the record](../a-floor-with-a-hash.md).

**Cause.** An archive saw only heads, which cannot show what lies below them, and it only counted notes. It knew a leader by its term, which old disks can reach again.

**Fix.** An archive sends its record with each answer, now with a checksum of the notes. The leader [looks it up](../../crates/ledger/base-ledger/src/final_ends.rs) in its own chain. If it is there, the leader names a number that it drew for its term, and the archive believes only heads with that number.
If not, the replica is below that archive's floor like any other. So it answers nobody, and `resume --accept-lost-ledger-entries` lets it go on. `recover` compares the notes too. The archive's own check of each head is gone.

| option | verdict |
|---|---|
| The archive reads the entries and the notes itself | The ledgers would go on answering the public and every other node, and `resume` would find nothing to do. |
| A hash of the log's entry in the floor | It changes the stored floors, and a leader of the same term would still be believed before it had looked. |
| **The leader looks, and is known by a random number** | Chosen. |

**Cost.** The archives believe a new leader up to 50 ms later. An archive that has not read the store since it started no longer advances its record. The checksum follows the older fields in `epochs`, so both forms are read.

**What remains.** Nothing remembers what became final while every archive was down, nor anything if the store and the archives' disks are put back too. Old ledgers answer until an archive is back.

**Test.** `ledgers_that_outran_the_floor_stop_until_the_loss_is_accepted_and_then_no_node_needs_a_restart`, in [the simulation](../../crates/testing/sim-cluster/src/run/tests/epochs.rs), with other entries and with other notes.
