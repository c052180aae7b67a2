# After a gap, ids that could not be in it were in doubt for ever

**How it showed.** After a recovery from the base ledger, an id from a day before the venue began got `unavailable` without end, and not `expired`.

**Cause.** The log's time may have stood in the future when the gap began, so every earlier id was doubted.

**Fix.** A gap begins at the log's time before it. Only a request that begins with one of the gap's transactions is still doubted at any earlier time, since only that one could pay twice.

**Test.** In [the registry's tests](../../crates/core/sequencing/tests/ids.rs): `a_gap_ends_with_the_next_bundle_and_ids_that_cannot_be_in_it_get_their_answers`. The test of [a slow clock](log-recover-slow-clock-pays-twice.md) shows it on real processes.

**Cost.** The registry's format has changed.
