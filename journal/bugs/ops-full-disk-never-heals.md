# `storage_full` never ended, though all was final and stored

**How it showed.** With no fault, the state grew to about the size of the sequencers' disks. They filled, and the refusals went on for good.

**Cause.** The log is pruned only up to a checkpoint and a snapshot. Both fell due by the traffic since the last, and the brake had stopped the traffic.

**Fix.** A sequencer that is short of room tells the archives too. While that lasts, or its own disk is short, an archive makes a checkpoint at the end of each segment and stores it.

**Test.** In [`upkeep.rs`](../../crates/testing/sim-cluster/src/run/tests/upkeep.rs): `a_log_that_fills_its_disks_is_pruned_though_the_state_is_too_large_for_a_checkpoint_to_be_due`.

**Cost.** While any sequencer's disk is under its reserve, the store gets a snapshot for each 32 MiB of blocks. A sequencer's disk must still hold one such segment beside its reserve.
