# The feeds of a machine that had vanished still counted against its broker

**How it showed.** After 409 s they still took up the broker's 16 feeds at that gateway.

**Cause.** TCP sends no keep-alive probes while data is unacknowledged, as a feed's heartbeats were, and retransmits for a quarter of an hour.

**Fix.** A connection whose client's machine takes nothing for a minute is closed, by `TCP_USER_TIMEOUT`.

**Test.** `an_answer_of_which_nothing_is_taken_any_more_is_given_up` in [unread_answers.rs](../../crates/platform/http-server/tests/port/unread_answers.rs).

**Cost.** A client that leaves its socket full for a minute loses its connection too.
