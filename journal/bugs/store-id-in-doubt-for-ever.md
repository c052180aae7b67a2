# After a gap, ids that could not be in it were in doubt for ever

**How it showed.** After a recovery from the base ledger, an id from a day before the venue began got `unavailable` without end, and not `expired`.

**Cause.** The log's time may have stood in the future when the gap began, so every earlier id was doubted.

**Fix.** At first a gap began at the log's time before it. Now [memos say when its ids were made](log-slow-clocks-end-a-gap-too-soon.md), and only ids of those times are in doubt for ever, whatever their transactions. [Those of the times around the gap](log-thief-publishes-without-memos.md) are so only in a lookup, or with one of the gap's payments.

**Test.** In [the registry's tests](../../crates/core/sequencing/tests/ids.rs): `ids_that_cannot_be_in_a_gap_get_their_answers_at_once_whatever_their_transactions`. The test of [a slow clock](log-recover-slow-clock-pays-twice.md) shows it on real processes.

**Cost.** The registry's format has changed.
