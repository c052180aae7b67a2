# After a gap, `recover` ignored the checkpoint that would have let it go on

**How it showed.** With the store lost for good and every disk whole, it refused, and the guide's way out kept 1,935 of 2,035 transactions.

**Cause.** A sequencer's entries can be read only with an exact registry. After a gap it looked for a checkpoint only while it was bridging, and not when an archive's own records led up to one.

**Fix.** It looks after every seal while its registry is a guess, and whenever no source has the next entry. The checkpoint's root must be the one that it has reached itself, so no earlier header is needed.

**Test.** `after_a_gap_the_logs_are_followed_from_a_later_checkpoint` in [the simulation's remains](../../crates/testing/sim-cluster/src/run/remains.rs).

**Cost.** None.
