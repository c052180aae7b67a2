# What a client had sent, and nobody had read, was not counted

**How it showed.** One read-only key held a gateway at 1,720 MiB with calls for reflection. With no key, unfinished headers took a sequencer from 24 to 823 MiB.

**Cause.** A stranger's bytes stopped counting at each flush, and a broker's never counted at the port. Reflection is in no broker's quota, and stops reading while its answers are unread. An unfinished TLS handshake was not counted either.

**Fix.** Bytes are counted beneath TLS. Every connection is charged for the most that its buffers have had to hold, up to 64 KiB, for as long as it lasts. A call for reflection counts as its whole window of 2 MiB.

**Test.** `unfinished_headers_count_against_a_stranger_and_against_an_owner` and `an_unfinished_handshake_counts` in [unread_answers.rs](../../crates/platform/http-server/tests/port/unread_answers.rs), and `calls_that_need_no_key_count_against_the_broker_on_whose_connection_they_are` in [frames.rs](../../crates/cli/tests/api/frames.rs).

**Cost.** Strangers can have about 30 calls for reflection open at once.
