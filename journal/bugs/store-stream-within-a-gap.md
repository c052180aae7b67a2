# A stream that was opened and last used in a gap was taken for a new one

**How it showed.** With the index lost too, the stream said that it expected 1, and took other transactions under its used numbers. So it did after a second disaster that took the snapshot and `generations/`.

**Cause.** Only the store knew the stream's name. Without it the sources were those of a name that was never used, so no rule of `recover` could refuse the one and serve the other.

**Fix.** The base ledger now knows it too. Before posters publish a transaction that opens a stream, they post the stream's hash there, in a sealed memo. `recover` takes the gap's streams from there, and no longer from the index or the lineage. Any other name is truly new.

**Test.** `a_stream_that_only_the_base_ledger_has_is_told_from_a_new_one_after_any_recovery` in [the tests of repeated recoveries](../../crates/testing/sim-cluster/src/run/gaps/again.rs), and `beyond_its_allowance_a_brokers_streams_are_not_named_one_by_one` in the poster's memos, with `if_a_gap_opened_streams_that_are_not_named_none_of_that_brokers_is_taken_for_new` in [the registry's tests](../../crates/core/sequencing/tests/streams.rs).

**Cost.** A batch that opens streams waits for a memo for every 57 of them before it is compressed. Each replica of the ledger keeps the memos [on its disk](settle-memos-fill-the-notice-board.md).
A broker that opens over 65,536 streams in two hours is named only as a whole, and if a gap covers that, it can open no more.
