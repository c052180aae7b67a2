# `feed --generation` missed a recovery

**Found by** an independent test of the clients, by a model.

**How it showed.** A job read from its saved position to the log's end. A recovery had put that end before the position, and the command exited with 0 in silence. The job kept bookings that were lost.

**Cause.** For an empty range the command never asked the venue.

**Fix.** It always asks once.

**Test.** The commands of a saved position in [recovery/keys.rs](../../crates/cli/tests/operations/recovery/keys.rs) now include such a range.

**Cost.** One call for an empty range.
