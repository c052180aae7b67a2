# A file a minute uses up a broker's streams in 46 days

**How it showed.** `submit` opens a stream for each file. After 65,536 files every new one was `forbidden`, as was any other new stream of that broker, for good.

**Cause.** A stream that was forgotten would be taken for a new one, and its file applied again. So the registry forgot none, and [limited their number](../thirteen-million-streams.md) for each broker's whole life.

**Fix.** The store's index already knew every stream. So the registry now [keeps 65,536 for each broker](../../crates/core/sequencing/src/streams.rs), and with one more forgets the half that has been idle longest.
It notes the last transaction that any of those had. From then on it takes an unknown name only with a `Recall`: what the history says of that stream, and how far it was read.
If that is short of the noted transaction, the request is sent back. So a late copy cannot open a stream that was opened, used and forgotten since it left.
The gateway [holds a stream's requests in order](../../crates/roles/gateway/src/gateway/recalls.rs) while it asks. At first it overlooked those that the venue's key sent on a broker's stream while they waited for admission, and later ones got `out_of_order`. It is believed, as a gateway that has a broker's key could leave out the stream anyway.
Brokers take turns at the historian, so that one's questions cannot keep another from opening a stream.

A recovery may leave holes in the history. A stream that may have ended in one is then never forgotten. If some are forgotten already, the broker's unknown names are in doubt, as after any gap.

An allowance that grows with time would have been far simpler. But 200 brokers with a file a minute would add 2.5 GB a year to every resolver and every checkpoint, and hostile ones more.

**Test.** `a_broker_submits_a_file_each_minute_for_half_a_year_in_the_same_room` in [the tests of a long life](../../crates/core/sequencing/tests/years.rs), and the tests of
[a late copy](../../crates/core/sequencing/tests/streams.rs), [the gateway](../../crates/roles/gateway/tests/gateway/forgotten.rs), [recoveries](../../crates/testing/sim-cluster/src/run/gaps/forgotten.rs)
and [real processes](../../crates/cli/tests/operations/maxima.rs). One seed in seven of the simulation keeps only four streams.

**Cost.** Nothing changes for a broker until its 65,537th stream. After that, the first request on a new or idle stream goes through the log twice and waits for the store, and is `unavailable` while that cannot be read or a run of its index is being made again.
On eight shared cores the archives answered about 500 such lookups a second in all. Beside two brokers that asked for more, a third opened its streams in 26 ms and not 10, and other traffic was served in time.
A stream takes 32 bytes of memory and not 24. Each recovery with a hole can keep up to 65,536 more of a broker's for good. The store's index gains a row for each stream, and the base ledger 8 bytes of a memo, which its replicas [keep on disk](settle-memos-fill-the-notice-board.md).
The log, the registry's pages and the messages have new formats.

[The annex](../the-annex.md) has since replaced this mechanism and its tests.
