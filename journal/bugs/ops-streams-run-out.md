# A file a minute uses up a broker's streams in 46 days

**How it showed.** `submit` opens a stream for each file. After 65,536 files every new one was `forbidden`, as was any other new stream of that broker, for good.

**Cause.** A stream that was forgotten would be taken for a new one, and its file applied again. So the registry forgets none, and [limits their number](../thirteen-million-streams.md) for each broker's whole life.

**Fix.** None yet: this is open. Nothing is lost or applied twice. Open streams go on, and so do requests with ids.

**Test.** `known_issue_a_broker_submits_a_file_each_minute_for_two_months` in [the tests of a long life](../../crates/core/sequencing/tests/years.rs) shows it, and is expected to fail.

**Cost.** None.
