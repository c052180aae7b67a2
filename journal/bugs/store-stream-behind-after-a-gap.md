# After a gap a stream said too low a number, and used its numbers again

**How it showed.** The stream `desk` had used numbers up to 3, the last two in a stretch that `recover` took from the base ledger. Then `GET /v1/streams/desk` said 2, a lookup of 2 said 404, number 4 got `out_of_order`, and other transactions were taken as number 2.

**Cause.** The base ledger has no streams. The registry refused the gap's own transactions, and otherwise went on as if it knew where each stream stood.

**Fix.** The ledger does say whose each transaction was. A stream of such a broker, or of the venue, is in doubt until a later entry shows where it stands. One in doubt that was open before, or that [a memo](store-stream-within-a-gap.md) shows to have been opened in the gap, takes no new number, and answers `unavailable`.

**Test.** `a_stream_that_a_gap_may_have_used_says_so_and_all_others_go_on` in [the tests of a recovered venue's answers](../../crates/cli/tests/operations/recovery/answers.rs), and `a_second_recovery_without_a_snapshot_knows_the_streams_that_the_first_found` in [the tests of repeated recoveries](../../crates/testing/sim-cluster/src/run/gaps/again.rs).

**Cost.** A stream that was merely idle, from before the gap until the disaster, is closed too if its broker traded in the gap. The registry's pages and the resolver's answer about a stream have changed.
